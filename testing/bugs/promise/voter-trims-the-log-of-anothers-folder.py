"""A voter that is started on another source's folder stops, but has first cut the end off that folder's last log file.

Promise: P132, such a voter "leaves the folder as it is".
Steps: kill a voter of each of two sources. Start the one on a copy of the other's folder.
Expected: no byte of the copy changes. Got: a log file is shorter.
Cause: RaftLog opens its files, which cuts what follows their last whole entry, before it reads whose they are.
Control: BUG_CONTROL=1 starts nothing.
"""

import os
import shutil

from harness import Cluster, until, verdict

cluster = Cluster("--sources", "a,b", "--workers", "2", memory_mb=4000)
db = cluster.connect()
db.execute("CREATE TABLE b.t (id int PRIMARY KEY)")
for n in range(20):
    db.execute(f"INSERT INTO b.t VALUES ({n})")
for name in "a-1", "b-1":
    cluster.kill(cluster.nodes(name=name)[0])
assert until(lambda: len(cluster.nodes(role="source", ready=True)) == 4, 30)
folder = cluster.dir / "a-1"
shutil.rmtree(folder)
shutil.copytree(cluster.dir / "b-1", folder)


def contents():
    return {(str(file.relative_to(folder)), file.read_bytes()) for file in folder.rglob("*") if file.is_file()}


before = contents()
if not os.environ.get("BUG_CONTROL"):
    cluster.freshet("start", "a-1", check=False)
    assert until(lambda: cluster.logs_with("this folder belongs to"), 30)
changed = sorted((name, len(data)) for name, data in before ^ contents())
verdict(not changed, f"these files differ, with their lengths before and after: {changed}")
