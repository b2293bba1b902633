"""A rolling restart takes down a source's only working replica, if the other is cut off.

Promise: P64 ("A node goes down only when others are ready to do its work"), and so P38 and P40.
Steps: cut one of two replicas off, while rows are written. Views stay fresh through the other. Run `freshet restart`.
Expected: the working replica stays up until the other can stand in for it.
Got: it goes down in the first batch, and the views have no replica until it is back.
Cause: RestartOrder asks Steering.isReady, and a replica that is cut off stays ready. `drain` compares positions for that reason, and `restart` doesn't.
Control: BUG_CONTROL=1 kills that replica instead, and the command then waits.
"""

import os
import subprocess
import threading
import time

from harness import SCRATCH, Cluster, _cleanups, attempt, until, verdict

cluster = Cluster("--sources", "a", "--workers", "2", memory_mb=3500)
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY, n int); INSERT INTO a.t VALUES (1, 0)")
db.execute("CREATE MATERIALIZED VIEW v AS SELECT n FROM a.t")
db.execute("TABLE v")


def write():
    writer = cluster.connect()
    while not writer.closed:
        attempt(writer, "UPDATE a.t SET n = n + 1")
        time.sleep(0.05)


threading.Thread(target=write, daemon=True).start()
if os.environ.get("BUG_CONTROL"):
    cluster.kill(cluster.nodes(name="a-r2")[0])
else:
    cluster.freshet("fault", "isolate", "a-r2")
time.sleep(10)
working, other = (cluster.nodes(name=name)[0] for name in ("a-r1", "a-r2"))
print(working, other, sep="\n")

with open(SCRATCH / "restart.log", "w") as log:
    restart = subprocess.Popen([cluster.launcher, "restart", "--dir", cluster.dir], env=cluster.env, stdout=log)
_cleanups.append(restart.kill)
ended = until(lambda: not os.path.exists(f"/proc/{working['pid']}"), 40)
was_mended = other["pid"] and not os.path.exists(f"/proc/{other['pid']}")
worst = 0
while ended and attempt(db, "SELECT 1") == [(1,)] and restart.poll() is None:
    attempt(db, "TABLE v")
    worst = max(worst, int(db.info.parameter_status("freshet.lag_ms") or 0)) if not db.closed else worst
    time.sleep(0.1)
restart.kill()
print((SCRATCH / "restart.log").read_text())
verdict(not ended or was_mended, f"a-r1 went down: {ended}, and the view was up to {worst} ms behind")
