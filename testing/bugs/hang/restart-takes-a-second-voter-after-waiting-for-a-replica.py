"""A rolling restart that has waited for a lagging replica takes down a voter whose fellow died meanwhile. The source then stops.

Promise: P64 ("A node goes down only when others are ready to do its work"), P41.
Steps: one replica replays 30 s late, as in a bulk load. Run `freshet restart`, which waits for it. Meanwhile kill a voter of the source
  that is not in the batch.
Expected: the other two voters stay up, and writes go on.
Got: 20 s after that death the command restarts a second voter. That one waits to hear from the dead one, so writes fail until an operator acts.
Cause: Steering.restartAll chooses a batch, then calls awaitOtherReplicas, which may wait for an hour, and never looks at the stand-ins again.
  A regression: 0.4.0 had no wait between the choice and the restart.
Control: BUG_CONTROL=1 kills the voter before the command starts.
"""

import os
import subprocess
import threading
import time

from harness import SCRATCH, Cluster, _cleanups, attempt, until, verdict

cluster = Cluster("--sources", "a", "--workers", "2", memory_mb=3500)
db = cluster.connect(2)
db.execute("CREATE TABLE a.t (id int PRIMARY KEY, n int); INSERT INTO a.t VALUES (1, 0)")


def write():
    writer = cluster.connect(2)
    while not writer.closed:
        attempt(writer, "UPDATE a.t SET n = n + 1")
        time.sleep(0.05)


threading.Thread(target=write, daemon=True).start()
cluster.freshet("fault", "lag", "a-r2", "30")
time.sleep(2)
fellow, victim = (node for node in cluster.nodes(role="source") if not node["leader"])
if os.environ.get("BUG_CONTROL"):
    cluster.kill(victim)

said = SCRATCH / "restart.log"
with said.open("w") as log:
    restart = subprocess.Popen([cluster.launcher, "restart", "--dir", cluster.dir], env=cluster.env, stdout=log)
_cleanups.append(restart.kill)
assert until(lambda: "a-r2 to catch up" in said.read_text(), 90), said.read_text()
assert os.path.exists(f"/proc/{fellow['pid']}"), "the voter was in an earlier batch"
if not os.environ.get("BUG_CONTROL"):
    cluster.kill(victim)

died = time.monotonic()
ended = until(lambda: not os.path.exists(f"/proc/{fellow['pid']}"), 40)
if not ended:
    verdict(True, f"{fellow['name']} stayed up")
waited = time.monotonic() - died
time.sleep(15)
answer = attempt(db, "INSERT INTO a.t VALUES (2, 0)")
print(said.read_text(), cluster.freshet("status", check=False).stdout)
verdict(
    False, f"{fellow['name']} went down {waited:.0f} s after {victim['name']} died, and a later write gave {answer}"
)
