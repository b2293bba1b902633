"""Commands through an old copy of the cluster file fail once the controller's voters and the gateways have moved, though its other nodes all answer.

Promise: P252 ("Commands work from any folder that holds the cluster file, even an old copy").
Steps: keep a copy of the file. Replace the controller's voters one by one, at other addresses. Add a gateway, and drain the first two. Take a backup through the copy.
Expected: it works, since 13 of the copy's 18 nodes are up and know the membership.
Got: "the controller can't be reached", and `status` calls the healthy controller stopped.
Cause: MembershipRelay.ask asks only the file's first three controllers and gateways, though "a node that starts with an old cluster file needs only one of the nodes in it to be up".
Control: BUG_CONTROL=1 keeps the first gateways.
"""

import os
import shutil
import subprocess

from harness import PORT, SCRATCH, Cluster, until, verdict

cluster = Cluster("--sources", "a", "--workers", "2", memory_mb=3500)
mine = SCRATCH / "mine"
mine.mkdir()
shutil.copy(cluster.dir / "cluster.json", mine)
for number in (1, 2, 3):
    name = f"controller-{number}"
    cluster.kill(cluster.nodes(name=name)[0])
    assert until(lambda name=name: cluster.nodes(name=name)[0]["pid"] is None, 10)
    cluster.freshet("replace", name, "--port", str(PORT + 80 + number))
    assert until(lambda: all(node["ready"] for node in cluster.nodes()), 60)
cluster.freshet("apply", "--gateways", "3")
if not os.environ.get("BUG_CONTROL"):
    cluster.freshet("drain", "gateway-1", "gateway-2")

done = subprocess.run(
    [cluster.launcher, "backup", "--to", SCRATCH / "backup", "--dir", mine], capture_output=True, text=True
)
verdict(done.returncode == 0, (done.stdout + done.stderr).strip())
