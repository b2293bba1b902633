"""One store voter on an old copy of its own folder never moves a frontier back, also if the stores were restored since the copy.

Promise 4: a frontier never moves backward, "across failover or restore". docs/operations/backups.md: "One node's folder
may be put back at any time, one node of a group at a time."
Steps: `backup`; more commits; copy the folder of store-1-1; `restore` the stores; more commits; put the copy back, on store-1-1 alone;
kill and start the shard's leader, one at a time, until store-1-1 leads. (The workers are paused meanwhile, to keep the moment open.)
Read the view through a gateway that has not followed it yet.
Expected: the frontier that a client has seen already, or a wait.
Got: the frontier and the rows of when the copy was made. A restore forks the shard's log. The copy counts entries of the abandoned
branch as committed, takes the new branch's later entries on top of them, and so holds a state that no other voter has.
"""

import shutil
import time

from harness import SCRATCH, Cluster, attempt, until, verdict

cluster = Cluster("--sources", "a", "--workers", "2")
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY)")
views = [f"v{n}" for n in range(12)]
for view in views:
    db.execute(f"CREATE MATERIALIZED VIEW {view} AS SELECT count(*) FROM a.t")


def insert(ids):
    for i in ids:
        db.execute(f"INSERT INTO a.t VALUES ({i})")
        time.sleep(0.05)
    assert until(lambda: all(attempt(db, f"SELECT * FROM {view}") == [(i,)] for view in views), 30)


def stop(name):
    cluster.kill(cluster.nodes(name=name)[0])
    assert until(lambda: cluster.nodes(name=name)[0]["pid"] is None, 10)


def settle(seconds):
    until(lambda: all(node["ready"] for node in cluster.nodes(role="store")), seconds)


insert(range(1, 11))
cluster.freshet("backup", "--to", str(SCRATCH / "backup"))
insert(range(11, 51))
stop("store-1-1")
shutil.copytree(cluster.dir / "store-1-1", SCRATCH / "copy")
cluster.freshet("start", "store-1-1")
cluster.freshet("restore", "--from", str(SCRATCH / "backup"))
insert(range(51, 301))
stop("store-1-1")
shutil.rmtree(cluster.dir / "store-1-1")
shutil.copytree(SCRATCH / "copy", cluster.dir / "store-1-1")
if cluster.freshet("start", "store-1-1", check=False).returncode:
    verdict(True, "the folder is refused")
settle(5)
for worker in cluster.nodes(role="worker"):
    cluster.pause(worker)

other = cluster.connect(gateway=2)
other.execute("SET statement_timeout = '3s'")
for view in views:
    leader = until(lambda: cluster.nodes(role="store", leader=True), 20)[0]["name"]
    rows = attempt(other, f"SELECT * FROM {view}")
    if not isinstance(rows, str) and rows != [(300,)]:
        verdict(
            False,
            f"a client had seen a:300, and another now gets {rows} at {attempt(other, 'SHOW freshet.frontier')[0][0]}, with {leader} leading",
        )
    if leader == "store-1-1":
        verdict(True, f"with store-1-1 leading, the read gives {rows}")
    stop(leader)
    until(lambda: cluster.nodes(role="store", leader=True), 3)
    cluster.freshet("start", leader)
    settle(5)
raise RuntimeError("store-1-1 never led")
