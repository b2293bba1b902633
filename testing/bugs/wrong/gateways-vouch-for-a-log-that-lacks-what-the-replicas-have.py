"""A source on old folders takes writes on the gateways' word, though both running replicas and a view hold a commit that it lacks.

Promise: P131, a source that has lost commits which a moment held refuses requests. P5, no position is used twice.
Steps: copy the voters' folders. Send a write while their disks are slow, and cut the gateways off before it is answered. It commits, and a view shows it.
Kill the controller and the voters, heal, and start the voters on the copies. Read the table, and write. The control cuts nobody off.
Expected: 57P03, as in 0.4.0.
Got: the table lacks the row that the view shows, and another row is acknowledged at that row's position.
Cause: Continuity.askWitnesses lets a gateway overrule the replicas, but no replica overrule the gateways.
"""

import os
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

from harness import SCRATCH, Cluster, attempt, until, verdict

cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=3500, launcher=os.environ.get("LAUNCHER", "./freshet"))
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY); INSERT INTO a.t VALUES (1)")
db.execute("CREATE MATERIALIZED VIEW v AS SELECT id FROM a.t")
assert until(lambda: attempt(db, "TABLE v") == [(1,)], 30)
voters, controllers = cluster.nodes(role="source"), cluster.nodes(role="controller")
for node in voters:
    cluster.pause(node)
    shutil.copytree(cluster.dir / node["name"], SCRATCH / node["name"])
    cluster.resume(node)
time.sleep(2)
db.execute("TABLE a.t")
for node in voters:
    cluster.freshet("fault", "slow-disk", node["name"], "--ms", "6000")
with ThreadPoolExecutor() as pool:
    write = pool.submit(attempt, db, "INSERT INTO a.t VALUES (2)")
    if not os.environ.get("BUG_CONTROL"):
        cluster.freshet("fault", "isolate", "gateway-1", "gateway-2")
    time.sleep(16)
    for node in (*controllers, *voters):
        cluster.kill(node)
cluster.freshet("fault", "heal", check=False)
db = cluster.connect(options="-c statement_timeout=20s")
assert until(lambda: attempt(db, "TABLE v ORDER BY id") == [(1,), (2,)], 30), write.result()
frontier = db.info.parameter_status("freshet.frontier")
for node in voters:
    shutil.rmtree(cluster.dir / node["name"])
    shutil.copytree(SCRATCH / node["name"], cluster.dir / node["name"])
for node in voters:
    cluster.freshet("start", node["name"], check=False)
time.sleep(10)
rows = attempt(db, "TABLE a.t")
answer = attempt(db, "INSERT INTO a.t VALUES (3)") or f"committed at {db.info.parameter_status('freshet.last_commit')}"
verdict(
    str(rows).startswith("57P03") and answer.startswith("57P03"),
    f"the view has rows 1 and 2 at {frontier}; the table gave {rows}; row 3: {answer}",
)
