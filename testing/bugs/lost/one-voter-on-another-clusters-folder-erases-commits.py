"""One voter that is started on the wrong cluster's folder never costs an acknowledged commit.

Promise 1. `start` runs a node "on whatever its folder holds". docs/operations/faults.md lists only *two* bad
disks of a group as not survived. (docs/internals/replication.md admits that such a folder "is not recognised".)
Steps: a staging cluster and a production cluster both have a source `a`, and staging has had more elections and commits. Production commits 20
rows. With production stopped, the folder of its voter a-1 alone is replaced by staging's a-1. `up`.
Expected: a-1 refuses the folder, or is overwritten by the two intact voters. The 20 rows stay.
Got: a-1 wins the election, and the two intact voters take staging's log. The table is empty, and positions are used again.
"""

import shutil
import time

from harness import Cluster, attempt, until, verdict

staging = Cluster("--sources", "a", "--workers", "2", name="staging")
db = staging.connect()
db.execute("CREATE TABLE a.other (id int PRIMARY KEY)")
for _ in range(6):
    leader = until(lambda: staging.nodes(role="source", leader=True), 20)[0]
    staging.kill(leader)
    staging.freshet("start", leader["name"])
    assert until(lambda: all(node["ready"] for node in staging.nodes(role="source")), 30)
for i in range(100):
    until(lambda i=i: attempt(db, f"INSERT INTO a.other VALUES ({i}) ON CONFLICT DO NOTHING") == [], 20)
time.sleep(1)
staging.down()

cluster = Cluster("--sources", "a", "--workers", "2", name="production")
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY)")
for i in range(20):
    db.execute(f"INSERT INTO a.t VALUES ({i})")
last = attempt(db, "SHOW freshet.last_commit")[0][0]
cluster.down()
shutil.rmtree(cluster.dir / "a-1")
shutil.copytree(staging.dir / "a-1", cluster.dir / "a-1")
if cluster.freshet("up", check=False).returncode:
    shutil.rmtree(cluster.dir / "a-1")  # It was refused, as it should be.
    cluster.up()
db = cluster.connect()
db.execute("SET statement_timeout = '10s'")
time.sleep(5)
rows = attempt(db, "SELECT count(*) FROM a.t")
again = attempt(db, "INSERT INTO a.t VALUES (0)")
verdict(
    rows == [(20,)] and str(again).startswith("23505"),
    f"of 20 acknowledged rows, up to {last}, the table has {rows}; inserting one of them again gives {again or 'success'}",
)
