"""A restore on one machine that is interrupted while its gateways start is refused when it is run again.

Promise: P208 ("A restore can be interrupted and run again").
Steps: end `restore --new-history` with SIGTERM once it has started a gateway, before it has said anything. Run the same command.
Expected: it ends with a cluster that serves, or says that `up` is all that is left to do.
Got: "exists already, and a new history needs a new folder". Nothing tells the operator that the folder is whole, so the whole restore is made again.
Cause: NewHistory.start takes the unfinished mark away before `up`, and leaves nothing by which a second run could know its own work.
Control: BUG_CONTROL=1 interrupts it before it has loaded anything.
"""

import os
import subprocess

from harness import PORT, SCRATCH, Cluster, _cleanups, until, verdict

cluster = Cluster("--sources", "a", "--workers", "2", memory_mb=3500)
cluster.connect().execute("CREATE TABLE a.t (id int PRIMARY KEY); INSERT INTO a.t VALUES (1)")
cluster.freshet("backup", "--to", str(SCRATCH / "backup"))
cluster.down()

new = SCRATCH / "new"
_cleanups.append(lambda: subprocess.run([cluster.launcher, "down", "--dir", new], capture_output=True))
command = [
    cluster.launcher,
    "restore",
    "--new-history",
    "--from",
    SCRATCH / "backup",
    "--dir",
    new,
    "--port",
    str(PORT + 100),
]
restore = subprocess.Popen(command, env=cluster.env)
assert until((new / "logs" / ("a-1.log" if os.environ.get("BUG_CONTROL") else "gateway-1.log")).exists, 120)
restore.terminate()
assert restore.wait(), "it had finished"
again = subprocess.run(command, env=cluster.env, capture_output=True, text=True)
verdict(again.returncode == 0 or "freshet up" in again.stderr, (again.stdout + again.stderr).strip())
