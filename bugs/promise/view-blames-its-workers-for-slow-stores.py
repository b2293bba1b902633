"""A view that its stores hold back says that its workers can't keep up.

Promise: P39 and P48. A view that is behind says what it waits for.
Steps: the stores' disks are slow, and a writer rewrites a cheap view of wide rows again and again.
Expected: waiting_for names the stores. Got: "its workers, which can't keep up with the writes".
Cause: Lead.waitingFor gives one reason whenever writes outrun a run.
"""

import time
from collections import Counter

from harness import Cluster, verdict

cluster = Cluster("--sources", "a", "--workers", "1", "--set", "gateway.throttle=off")
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY, n int); INSERT INTO a.t SELECT generate_series(1, 200), 100")
db.execute("CREATE MATERIALIZED VIEW v AS SELECT id, repeat(n::text, 3000) FROM a.t")
db.execute("SELECT count(*) FROM v")
cluster.freshet("fault", "slow-disk", "--ms", "400", *[store["name"] for store in cluster.nodes(role="store")])
reasons = Counter()
for _ in range(400):
    db.execute("UPDATE a.t SET n = n + 1")
    reasons.update(reason for (reason,) in db.execute("SELECT waiting_for FROM freshet.views WHERE lag_ms > 10000"))
    time.sleep(0.1)
assert reasons, "the view never fell behind"
verdict("stores" in str(reasons.most_common(1)), str(reasons))
