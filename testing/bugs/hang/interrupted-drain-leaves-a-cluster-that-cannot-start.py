"""A cluster starts again after a `drain` that was interrupted.

Promise: docs/operations/clusters.md: `apply` and `drain` "can be interrupted and run again. They work on a cluster made by `up` too."
Promise 7: whatever a cluster has accepted, it can start again with.
Steps: `up`; `drain gateway-2`; Ctrl-C while it waits; the controller finishes the drain by itself; `down`; `up`.
Expected: the cluster starts, without gateway-2.
Got: every `up` fails with "gateway-2 stopped with status 0" and stops all nodes again, since cluster.json still lists the node.
`apply` and `drain`, which would mend the file, need a running cluster.
"""

import signal
import subprocess
import time

from harness import Cluster, attempt, until, verdict

cluster = Cluster("--sources", "a", "--workers", "2")
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY)")
db.execute("INSERT INTO a.t VALUES (1)")
drain = subprocess.Popen(
    ["./freshet", "drain", "gateway-2", "--dir", cluster.dir],
    env=cluster.env,
    stdout=subprocess.PIPE,
    text=True,
    preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
)
assert drain.stdout.readline().startswith("Draining")
time.sleep(3)
drain.send_signal(signal.SIGINT)
drain.wait()
assert until(lambda: "gateway-2" in cluster.logs_with("has left the cluster"), 60), "the drain did not finish"
cluster.down()
tries = [cluster.freshet("up", check=False) for _ in range(3)]
if tries[-1].returncode:
    verdict(False, f"{sum(t.returncode != 0 for t in tries)} of 3 starts failed: {tries[-1].stderr.strip()}")
verdict(attempt(cluster.connect(), "SELECT * FROM a.t") == [(1,)], "the cluster started again")
