"""`apply --gateways 1` drains the gateway that works and keeps one that is down, so no client can connect.

Promise: P63, gateways "drain while the cluster serves".
Steps: kill gateway-1, and run `apply --gateways 1`. After 25 s write through each gateway. Then start gateway-1.
Expected: apply waits, as it does for a replica, and gateway-2 serves until gateway-1 is ready.
Got: apply drains gateway-2 and exits with 0. The cluster has no gateway that runs.
Cause: Placer.resize keeps the first members, whatever their state, and Steering.awaitStandIns looks only at replicas.
With CUT=1, gateway-1 is cut off instead, and then healed.
Control: CONTROL=1 leaves gateway-1 alive. It passes.
"""

import os
import subprocess
import time

import psycopg
from harness import Cluster, attempt, until, verdict

cluster = Cluster("--sources", "a", "--workers", "2", memory_mb=4000)
with cluster.connect(2) as setup:
    setup.execute("CREATE TABLE a.t (id int PRIMARY KEY)")
    setup.execute("INSERT INTO a.t VALUES (1)")


def serves(gateway):
    try:
        with cluster.connect(gateway, connect_timeout=10, options="-c statement_timeout=10000") as db:
            return attempt(db, "UPDATE a.t SET id = 1 RETURNING id") == [(1,)]
    except psycopg.OperationalError:
        return False


if os.environ.get("CUT"):
    cluster.freshet("fault", "isolate", "gateway-1")
    time.sleep(2)
elif not os.environ.get("CONTROL"):
    cluster.kill(cluster.nodes(name="gateway-1")[0])
apply = subprocess.Popen(["./freshet", "apply", "--gateways", "1", "--dir", cluster.dir], env=cluster.env)
until(lambda: apply.poll() is not None, 25)
serving = [gateway for gateway in (1, 2) if serves(gateway)]
cluster.freshet("fault", "heal", check=False)
cluster.freshet("start", "gateway-1", check=False)
status = apply.wait(90)
left = [node["name"] for node in cluster.nodes(role="gateway")]
verdict(
    serving == ([1] if os.environ.get("CONTROL") else [2]) and status == 0 and left == ["gateway-1"] and serves(1),
    f"gateways that served meanwhile: {serving}; apply ends with {status}, and leaves {left}",
)
