"""Until the version is raised, a gateway that is cut off between a swap's roll call and its commit goes on showing the old view.

Promise: P104 (a name passes to another view at one moment, through every gateway).
Steps: start a cluster of 0.4.0 with this release. Queue a swap behind another change, and pause its gateway, which keeps
  its roll call open. Once gateway-2 has answered, cut it off with the stores. Read the name through both. The control raises first.
Expected: one view, or an error. Got: the new view and then the old one.
Cause: version 5 has no mark for a name that is passing, and its roll call names no view. 0.4.0 has the bug too, by reading.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, attempt, release, verdict

cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=4000, launcher=release("c3e0c946"))
cluster.down()
cluster.launcher = "./freshet"
cluster.up()
if os.environ.get("BUG_CONTROL"):
    cluster.freshet("versions", "--raise")
first, second = (cluster.connect(n, options="-c statement_timeout=20s") for n in (1, 2))
first.execute("CREATE TABLE a.t (n int PRIMARY KEY); INSERT INTO a.t VALUES (1)")
first.execute("CREATE MATERIALIZED VIEW live AS TABLE a.t; CREATE VIEW next AS SELECT -n AS n FROM a.t")
second.execute("TABLE live")
first.execute("CREATE VIEW other AS SELECT 1 AS n")
one, two = (cluster.nodes(name=f"gateway-{n}")[0] for n in (1, 2))
stores = [store["name"] for store in cluster.nodes(role="store")]

pool = ThreadPoolExecutor()
cluster.pause(two)
pool.submit(attempt, cluster.connect(1), "CREATE OR REPLACE VIEW other AS SELECT 2 AS n")
time.sleep(0.3)
swap = pool.submit(attempt, first, "ALTER TABLE live RENAME TO old; ALTER TABLE next RENAME TO live")
time.sleep(0.3)
cluster.pause(one)
cluster.resume(two)
time.sleep(0.5)
cut = pool.submit(cluster.freshet, "fault", "isolate", "gateway-2", *stores)
time.sleep(3)
cluster.resume(one)
cut.result()
swapped = swap.result()
answers = [attempt(db, "TABLE live") for db in (first, second)]
verdict(answers != [[(-1,)], [(1,)]], f"the swap gave {swapped or 'no error'}, and the gateways {answers}")
