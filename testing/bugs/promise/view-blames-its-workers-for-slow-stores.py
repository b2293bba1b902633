"""A view that its stores hold back names another cause.

Promise: P39 and P48. A view that is behind says what it waits for.
Steps: ten cheap views outgrow the stores' memory, and a writer rewrites them ever faster.
Expected: waiting_for names the stores. Got: "its next step to reach this gateway".
Cause: Lead.waitingFor names the stores only while the backlog is full.
"""

import time
from collections import Counter

from harness import Cluster, verdict

settings = "--set", "gateway.throttle=off", "--set", "storage.memory_bytes=2MB"
db = Cluster("--sources", "a", "--workers", "1", *settings).connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY, n int); INSERT INTO a.t SELECT generate_series(1, 50000), 0")
db.execute(";".join(f"CREATE MATERIALIZED VIEW v{n} AS SELECT id + {n} AS id, n FROM a.t" for n in range(10)))
db.execute("SELECT count(*) FROM v9")
reasons = Counter()
for second in range(1, 80):
    db.execute(f"UPDATE a.t SET n = n + 1 WHERE id <= {600 * second}")
    reasons.update(db.execute("SELECT waiting_for FROM freshet.views WHERE lag_ms > 5000 AND name = 'v0'"))
    time.sleep(1)
assert reasons, "the view never fell behind"
verdict("stores" in str(reasons.most_common(1)), str(reasons))
