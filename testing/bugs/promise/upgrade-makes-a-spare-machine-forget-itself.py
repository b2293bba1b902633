"""After an upgrade, the first `apply` takes a spare machine out of its own cluster file, so no lost voter is replaced.

Promise: P251, and docs/operations/clusters.md, "A machine that never returns": "To add one, list it in the `layout` of
its own copy of the cluster file, and start its agent".
Steps: a cluster of 0.4.0 has three machines, and a spare that was added in that way. Upgrade, raise the version, and
run `apply` as the changelog says, with no edit. Then one of the three machines is lost.
Expected: its voters are started on the spare.
Got: the spare's file no longer lists it, so its agent makes no offer, and the groups stay at two voters.
Cause: LayoutDrift.followAsAgent takes an agent's copy for unedited until the first layout is logged. That layout lacks
the spare, which thus counts as taken out.
Control: BUG_CONTROL=1 leaves the `apply` out.
"""

import json
import os
import shutil
import subprocess

import harness
from harness import PORT, SCRATCH, release, until, verdict

env = {**os.environ, "FRESHET_MEMORY_MB": "2000"}
mine, agents, launcher = SCRATCH / "mine", {}, release("c3e0c946")
HOSTS = *_, LOST, SPARE = [f"127.0.0.{number}" for number in range(1, 5)]


def freshet(*words):
    command = map(str, [launcher, *words, "--dir", mine])
    return subprocess.run(list(command), env=env, stdout=subprocess.PIPE, text=True, check=True, timeout=180).stdout


def nodes():
    return json.loads(freshet("status", "--json"))["nodes"]


def start_agents():
    for host in HOSTS:
        words = [launcher, "agent", "--dir", SCRATCH / host, "--machine", host]
        agents[host] = subprocess.Popen(words, env=env, stdout=subprocess.DEVNULL)
    assert until(lambda: all(node["ready"] for node in nodes()), 180), freshet("status")


def stop_agents(hosts=agents):
    for host in hosts:
        agents[host].terminate()
    for host in hosts:
        agents[host].wait()


harness._cleanups.append(stop_agents)
size = "--sources", "a", "--shards", 1, "--workers", 1, "--gateways", 1
freshet("init", "--machines", "127.0.0.[1-3]", *size, "--port", PORT, "--set", "replace_after_seconds=20")
for host in HOSTS:
    (SCRATCH / host).mkdir()
    shutil.copy(mine / "cluster.json", SCRATCH / host)
spares_file = SCRATCH / SPARE / "cluster.json"
file = json.loads(spares_file.read_text())
file["layout"]["machines"].append({"hosts": SPARE})
spares_file.write_text(json.dumps(file))
start_agents()

stop_agents()
launcher = "./freshet"
start_agents()
freshet("versions", "--raise")
if not os.environ.get("BUG_CONTROL"):
    freshet("apply")

[voter] = [node["name"] for node in nodes() if node["role"] == "source" and node["machine"] == LOST]
stop_agents([LOST])
has_moved = until(lambda: any(node["name"] == voter and node["machine"] == SPARE for node in nodes()), 90)
listed = json.loads(spares_file.read_text())["layout"]["machines"]
verdict(has_moved, f"{voter} was started on the spare: {has_moved}; the spare's own file lists {listed}")
