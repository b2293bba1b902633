"""One voter on a copy of its folder from before an upgrade catches up, also if another voter was down during the upgrade.

Promise: P1, P7, P45, P94. docs/operations/backups.md: "One node's folder may be put back at any time, one node of a group at a time."
Steps: on 0.2.0, commit row 1, stop, and copy a-1's folder. Upgrade while a-3 is down, with `go-on --without a-3` (rightly: both others are current).
Commit row 2. a-1 returns on the copy, which is the only bad disk. a-3 returns on its own folder.
Expected: both catch up from a-2, as they do when there is no upgrade in between.
Got: a-1 and a-3 begin a new history. a-2, which was running and has the only copy of row 2, stops again and again with "this folder holds another
history ...: put the right one in its place, or an empty one". The source is down for good. With an empty one, as advised, it serves without row 2.

RELEASE_LAUNCHER is the `freshet` of a built checkout of 0.2.0. Without it, one is made.
"""

import shutil
import time

from harness import SCRATCH, Cluster, attempt, release, until, verdict

old = release("6086a119")
cluster = Cluster("--sources", "a", "--workers", "2", launcher=old, memory_mb=4000)
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY)")
db.execute("INSERT INTO a.t VALUES (1)")
names = [node["name"] for node in cluster.nodes() if node["role"] != "capture"]
cluster.down()
shutil.copytree(cluster.dir / "a-1", SCRATCH / "copy")
cluster.launcher = "./freshet"
for name in names:
    if name != "a-3":
        cluster.freshet("start", name)
cluster.freshet("go-on", "--without", "a-3")
assert until(lambda: len(cluster.nodes(role="source", ready=True)) == 2, 30)
db = cluster.connect()
db.execute("INSERT INTO a.t VALUES (2)")

cluster.kill(cluster.nodes(name="a-1")[0])
time.sleep(1)
shutil.rmtree(cluster.dir / "a-1")
shutil.copytree(SCRATCH / "copy", cluster.dir / "a-1")
cluster.freshet("start", "a-1")
cluster.freshet("start", "a-3")
if until(lambda: len(cluster.nodes(role="source", ready=True)) == 3, 25):
    rows = attempt(db, "SELECT * FROM a.t ORDER BY id")
    verdict(rows == [(1,), (2,)], f"the table has {rows}")
told = cluster.logs_with("put the right one in its place, or an empty one")
cluster.down()
for name in told:
    shutil.rmtree(cluster.dir / name)
cluster.up()
rows = attempt(cluster.connect(), "SELECT * FROM a.t ORDER BY id")
verdict(
    False, f"the source stayed down, and {told} asked for an empty folder; with that, of rows 1 and 2 there are {rows}"
)
