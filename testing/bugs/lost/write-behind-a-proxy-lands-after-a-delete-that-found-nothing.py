"""Behind a proxy, an abandoned INSERT lands after the acknowledged DELETE that was sent to undo it.

Promise: a write whose connection broke comes before every write sent from 2 s later on, or never lands (P28).
Steps: pause gateway 2. A client sends an INSERT there through a proxy, and closes. 4 s later it deletes that row through gateway 1,
    which finds none. Then the gateway goes on. The DELETE has a subquery in one round, and USING in the next. The control has neither.
Expected: no row. Got: the row. By reading, 0.4.0 has the bug too, since it refuses no such write.
Cause: a write whose query gives no row asks its source for no write, so its commit is HARMLESS, and Clearance.check grants it without
    CommitOrder.noteCommit. A plain DELETE that finds nothing is noted.
"""

import os
import time

from harness import Cluster, until, verdict
from proxies import abandon, connect_by_proxy

cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=3500)
one = cluster.connect(1)
one.execute("CREATE TABLE a.t (id int PRIMARY KEY, v text)")
gateway = cluster.nodes(name="gateway-2")[0]
conditions = {
    "subquery": "WHERE id IN (SELECT id FROM a.t WHERE v = 'old')",
    "using": "USING a.t u WHERE u.id = t.id AND u.id = 1",
}
if os.environ.get("BUG_CONTROL"):
    conditions = {"plain": "WHERE id = 1"}
late = []
for kind, condition in conditions.items():
    two = connect_by_proxy(cluster, 2)
    two.execute("DELETE FROM a.t; INSERT INTO a.t VALUES (2, 'other')")
    cluster.pause(gateway)
    abandon(two, "INSERT INTO a.t VALUES (1, 'old')")
    time.sleep(4)
    one.execute(f"DELETE FROM a.t {condition}")
    cluster.resume(gateway)
    if until(lambda: one.execute("SELECT v FROM a.t WHERE id = 1").fetchall(), 6):
        late.append(kind)
verdict(not late, f"the INSERT landed after the DELETE in the rounds {late}")
