"""One node that returns on a folder of 0.3.0 raises the version of a cluster that still runs 0.5.0, and so stops all its other nodes.

Promise: P124 ("The raise needs every node to speak the new version", and until then the old release's `restart` goes back); P45 ("No fault stops another node"); P7.
docs/operations/backups.md: "You may put back one node's folder at any time".
Steps: copy one voter's folder under 0.3.0, and upgrade to 0.5.0. Put the copy back, and start that node with this release, as the first step of an upgrade.
Expected: the node catches up, or is refused, and the cluster keeps its version and serves.
Got: every node of 0.4.0 stops. After `restart --keep-version` they would run on, but the way back would be gone. 0.4.0 had no raise.
Cause: FolderFormat stamps a converted folder with the newest version, whatever its cluster speaks, and the links' marks spread that as a raise.
Control: BUG_CONTROL=1 copies the folder under 0.5.0.
"""

import os
import shutil
import time

from harness import SCRATCH, Cluster, release, verdict

cluster = Cluster("--sources", "a", "--workers", "2", memory_mb=4000, launcher=release("24e90e26"))
cluster.connect().execute("CREATE TABLE a.t (id int PRIMARY KEY); INSERT INTO a.t VALUES (1)")
cluster.down()
old = cluster.launcher = release("24d312d2")
if os.environ.get("BUG_CONTROL"):
    cluster.up()
    cluster.down()
shutil.copytree(cluster.dir / "a-1", SCRATCH / "copy")
cluster.up()
others = {node["name"] for node in cluster.nodes(up=True)} - {"a-1"}

cluster.kill(cluster.nodes(name="a-1")[0])
time.sleep(1)
shutil.rmtree(cluster.dir / "a-1")
shutil.copytree(SCRATCH / "copy", cluster.dir / "a-1")
cluster.launcher = "./freshet"
print(cluster.freshet("start", "a-1", check=False))
time.sleep(15)
stopped = sorted(others - {node["name"] for node in cluster.nodes(up=True)})
assert others
verdict(not stopped, f"of {len(others)} other nodes, these have stopped: {stopped}")
