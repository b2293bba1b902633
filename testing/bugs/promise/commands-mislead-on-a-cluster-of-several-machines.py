"""On a cluster that agents run, `apply`, `restore` and `down` do what they say, from any folder that holds the cluster file.

Promise: docs/operations/clusters.md: "Every other command works from any folder that holds the cluster file, even an old copy."
Steps, on three machines (127.0.0.1 to .3):
 1. `apply --workers 5 --replicas 3` in the operator's folder, then `apply --gateways 3`, which asks for no change, in a machine's folder,
    whose file its agent keeps "up to date".
 2. `restore` in the operator's folder.
 3. `down` there, as step 2 of docs/operations/upgrading.md's "Upgrading" suggests.
Expected: 1. five workers and three replicas stay. 2. and 3. are done, or refused.
Got: 1. two workers and a replica are drained, since the file's old layout is taken for a wish. 2. "The view stores are restored", though
it has only made three folders in the operator's. 3. "Every node is stopped", and all of them run.
"""

import json
import os
import shutil
import subprocess

import harness
from harness import PORT, SCRATCH, until, verdict

env = {**os.environ, "FRESHET_MEMORY_MB": "3000"}


def freshet(*words):
    return subprocess.run(["./freshet", *map(str, words)], env=env, capture_output=True, text=True)


mine, hosts = SCRATCH / "mine", ["127.0.0.1", "127.0.0.2", "127.0.0.3"]


def nodes(role=None):
    return [
        node
        for node in json.loads(freshet("status", "--json", "--dir", mine).stdout)["nodes"]
        if role in (None, node["role"])
    ]


freshet(
    "init",
    "--dir",
    mine,
    "--machines",
    "127.0.0.[1-3]",
    "--sources",
    "a",
    "--gateways",
    3,
    "--shards",
    1,
    "--port",
    PORT,
).check_returncode()
for host in hosts:
    (SCRATCH / host).mkdir()
    shutil.copy(mine / "cluster.json", SCRATCH / host)
    agent = subprocess.Popen(
        ["./freshet", "agent", "--dir", SCRATCH / host, "--machine", host], env=env, stdout=subprocess.DEVNULL
    )
    harness._cleanups.append(lambda agent=agent: (agent.terminate(), agent.wait()))
assert until(lambda: all(node["ready"] for node in nodes()), 120), "the cluster did not start"
wrong = []

freshet("apply", "--dir", mine, "--workers", 5, "--replicas", 3).check_returncode()
freshet("apply", "--dir", SCRATCH / hosts[1], "--gateways", 3)
if (sizes := (len(nodes("worker")), len(nodes("replica")))) != (5, 3):
    wrong.append(f"apply --gateways 3 left {sizes[0]} of 5 workers and {sizes[1]} of 3 replicas")

assert any(freshet("backup", "--dir", SCRATCH / host, "--to", SCRATCH / "backup").returncode == 0 for host in hosts)
restore = freshet("restore", "--from", SCRATCH / "backup", "--dir", mine)
if restore.returncode == 0 and not any(SCRATCH.glob("127.*/store-*/restored")):
    wrong.append(f"restore said {restore.stdout.strip()!r} and touched no store")

down = freshet("down", "--dir", mine)
if down.returncode == 0 and (running := sum(node["up"] for node in nodes())):
    wrong.append(f"down said {down.stdout.strip()!r}, and {running} run")
verdict(not wrong, "; ".join(wrong) or "all three did what they said")
