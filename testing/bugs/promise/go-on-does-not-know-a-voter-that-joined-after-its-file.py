"""`go-on` through an older copy of the cluster file says that a store's voter doesn't exist, and its shard stays stopped.

Promise: P252 ("Commands work from any folder that holds the cluster file, even an old copy"); P65.
Steps: keep a copy of the file. Add a shard. Kill one of its voters, and restart another, so that the shard waits. Run `go-on` through the copy.
Expected: the shard goes on. `status` and `replace` know that voter through the same copy.
Got: "the cluster has no node named store-2-3".
Cause: GoOnCommand looks the node and its group up in the file, where other commands use Admin.config, which has the latest membership.
Control: BUG_CONTROL=1 takes the copy after the shard has joined.
"""

import os
import shutil
import subprocess

from harness import SCRATCH, Cluster, until, verdict

cluster = Cluster("--sources", "a", "--workers", "2", memory_mb=3500)
mine = SCRATCH / "mine"
mine.mkdir()
shutil.copy(cluster.dir / "cluster.json", mine)
cluster.freshet("apply", "--shards", "2")
if os.environ.get("BUG_CONTROL"):
    shutil.copy(cluster.dir / "cluster.json", mine)

for name in ("store-2-3", "store-2-2"):
    cluster.kill(cluster.nodes(name=name)[0])
cluster.freshet("start", "store-2-2")
assert until(lambda: "waiting to hear from store-2-3" in cluster.nodes(name="store-2-2")[0]["detail"], 30)
done = subprocess.run(
    [cluster.launcher, "go-on", "--without", "store-2-3", "--dir", mine], capture_output=True, text=True
)
goes_on = until(lambda: cluster.nodes(name="store-2-2")[0]["ready"], 15)
verdict(goes_on, (done.stdout + done.stderr).strip())
