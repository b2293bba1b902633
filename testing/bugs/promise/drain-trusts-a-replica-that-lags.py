"""`drain` removes a source's only current replica while the other replays 30 s late, so fresh views stall.

Promise: P135 (`drain` and `apply` "remove a replica only once those that stay have replayed as much"), P63.
Steps: write rows while one of two replicas replays 30 s late. Views stay fresh through the other. Drain that one.
Expected: the command waits until the lag has ended. Got: it succeeds, and the view stalls.
Cause: Steering.awaitOtherReplicas reads the leaving replica's position once. By the time that the other has reached it, it is 30 s old.
  `restart` uses the same wait. 0.4.0's `drain` has the same code.
Control: BUG_CONTROL=1 leaves the lag out.
"""

import os
import subprocess
import threading
import time

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=3500)
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY, n int); INSERT INTO a.t VALUES (1, 0)")
db.execute("CREATE MATERIALIZED VIEW v AS SELECT n FROM a.t")


def write():
    writer = cluster.connect()
    while not writer.closed:
        attempt(writer, "UPDATE a.t SET n = n + 1")
        time.sleep(0.05)


def lag():
    db.execute("TABLE v")
    return int(db.info.parameter_status("freshet.lag_ms"))


threading.Thread(target=write, daemon=True).start()
if not os.environ.get("BUG_CONTROL"):
    cluster.freshet("fault", "lag", "a-r2", "30")
time.sleep(10)
before = lag()
command = ["timeout", "70", cluster.launcher, "drain", "a-r1", "--dir", cluster.dir]
status = subprocess.run(command, env=cluster.env).returncode
time.sleep(20)
after = lag()
verdict(
    after < 15_000, f"the drain's status was {status}; the view was {before} ms behind before it, and {after} ms after"
)
