"""A restored store shard shows nothing from its backup, whichever of its voters leads.

Promise: P13 and P60: no frontier goes back, through any failover or restore. P7: a node on an empty folder changes no answer.
Steps: backup at a:10; commit up to a:300, which a client sees. Two controllers are down. `restore` the stores: reads wait, as they should.
One store voter is killed, and returns on an empty folder (one bad disk). Pause the shard's leader for 1.5 s, until that voter leads. Read.
Expected: the read waits for the controller, or gives 300.
Got: 10 rows, at frontier a:10.
"""

import shutil
import time

from harness import SCRATCH, Cluster, attempt, until, verdict

cluster = Cluster("--sources", "a", "--workers", "2", memory_mb=4000)
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY)")
views = [f"v{n}" for n in range(24)]
for view in views:
    db.execute(f"CREATE MATERIALIZED VIEW {view} AS SELECT count(*) FROM a.t")


def insert(ids):
    for i in ids:
        db.execute(f"INSERT INTO a.t VALUES ({i})")
    assert until(lambda: all(attempt(db, f"SELECT * FROM {view}") == [(i,)] for view in views), 30)


def stop(name):
    cluster.kill(cluster.nodes(name=name)[0])
    assert until(lambda: cluster.nodes(name=name)[0]["pid"] is None, 10)


def leaders():
    return [node for node in cluster.nodes(role="store", leader=True) if node["name"].startswith("store-1-")]


insert(range(1, 11))
cluster.freshet("backup", "--to", str(SCRATCH / "backup"))
insert(range(11, 301))
stop("controller-1")
stop("controller-2")
cluster.freshet("restore", "--from", str(SCRATCH / "backup"))
assert until(leaders, 20)
stop("store-1-1")
shutil.rmtree(cluster.dir / "store-1-1")
cluster.freshet("start", "store-1-1")
assert until(lambda: cluster.nodes(name="store-1-1", ready=True), 30)

other = cluster.connect(gateway=2)
other.execute("SET statement_timeout = '2s'")
for _ in range(20):
    leader = until(leaders, 20)[0]
    if leader["name"] == "store-1-1":
        for view in views[:6]:
            rows = attempt(other, f"SELECT * FROM {view}")
            if not isinstance(rows, str) and rows != [(300,)]:
                frontier = attempt(other, "SHOW freshet.frontier")[0][0]
                verdict(False, f"a client had seen a:300, and another now gets {rows} at {frontier}")
        verdict(True, f"with store-1-1 leading, a read gives {rows}")
    cluster.pause(leader)
    time.sleep(1.5)
    cluster.resume(leader)
    time.sleep(1)
raise RuntimeError("store-1-1 never led")
