"""`drain` takes the only gateway that serves, if the other is cut off together with a voter of the controller.

Promise: P135 (`drain` removes "a gateway only once one that stays serves"). CHANGELOG.md: "`restart` and `drain` wait for a stand-in that is cut off".
Steps: cut off a gateway and a follower of the controller, as when their machine or zone is cut off. The operator still reaches both. Drain the other gateway.
Expected: the command waits. Got: it succeeds, and the cluster has no gateway that can read or write.
Cause: Steering.positions takes a recent heartbeat at any keeper for proof, and RollReader merges the roll of the keeper that is cut off too.
  `restart` goes by the same test. 0.4.0's `drain` read the roll in the same way.
Control: BUG_CONTROL=1 cuts off the gateway alone.
"""

import os
import subprocess
import time

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=3500)
cluster.connect().execute("CREATE TABLE a.t (id int PRIMARY KEY)")
keeper = [] if os.environ.get("BUG_CONTROL") else [cluster.nodes(role="controller", leader=False)[0]["name"]]
cluster.freshet("fault", "isolate", "gateway-2", *keeper)
time.sleep(15)

command = ["timeout", "40", cluster.launcher, "drain", "gateway-1", "--dir", cluster.dir]
status = subprocess.run(command, env=cluster.env).returncode
answers = {}
for node in cluster.nodes(role="gateway", up=True):
    number = int(node["name"][-1])
    answers[node["name"]] = attempt(cluster.connect(number), f"INSERT INTO a.t VALUES ({number})")
verdict([] in answers.values(), f"the drain's status was {status}, and a write through each gateway gave {answers}")
