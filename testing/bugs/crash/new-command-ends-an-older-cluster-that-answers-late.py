"""A newer release's read-only command ends every node of a running cluster of 0.4.1, if none answers it within a second.

Promise: P216: while nodes that it can't talk to run, "a newer release's commands refuse to change or copy the cluster". P126.
Steps: a cluster of 0.4.1. Run this release's `export`, which is the control. Then run it again while the nodes are paused for 4 s, which
stands for a short cut of the command's machine.
Expected: the command refuses both times, and the nodes run on.
Got: all 18 nodes stop: "the cluster is at version 7, and this build speaks only versions 5 to 6". Nodes of 0.5.0 at version 6 are raised
to 7 instead, by the same command, and have no way back.
Cause (read): Admin.requireOwnRelease takes a second's silence for a stopped cluster. The command then speaks its own oldest version, and a
node believes the mark of any link.
"""

import subprocess
import time

from harness import Cluster, release, verdict

cluster = Cluster("--sources", "a", "--workers", "2", memory_mb=3000, launcher=release("1f468dc93181"))
nodes = cluster.nodes()
EXPORT = ["./freshet", "export", "--dir", cluster.dir]
ENDED = "Stopping: the cluster is at version"

control = subprocess.run(EXPORT, capture_output=True, text=True)
assert "another release" in control.stderr and not cluster.logs_with(ENDED), "the control failed"

for node in nodes:
    cluster.pause(node)
command = subprocess.Popen(EXPORT)
time.sleep(4)
for node in nodes:
    cluster.resume(node)
command.wait()
time.sleep(3)
ended = cluster.logs_with(ENDED)
verdict(not ended, f"{len(ended)} of {len(nodes)} nodes were ended")
