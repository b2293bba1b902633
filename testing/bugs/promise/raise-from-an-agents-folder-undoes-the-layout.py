"""A raise that is run from an agent's folder undoes what was applied under 0.4.0, in the operator's own cluster file too.

Promise: P252, docs/operations/clusters.md: "Other commands work from any folder that holds the cluster file, even an old copy", and its `roles`. P63.
Steps: under 0.4.0, take one machine out of the layout, let another run only workers, and run `apply`. Upgrade, and raise the version
from the folder of an agent. Then run `apply` for one more worker and gateway, in the copy that was edited.
Expected: that copy's machines are as they were applied, and the new nodes go where it allows them.
Got: it lists the machine that was taken out, and the other has its old roles. The worker is placed on the machine that is gone, and `apply` keeps
waiting for it. The gateway is placed on the machine for workers.
Cause: Steering.raiseVersion logs its own copy's machines as the applied ones, though under 0.4.0 no edit ever reached an agent's copy.
LayoutDrift.withAppliedEdits then takes the applied edits for none. In 0.4.0 the edited copy kept them.
Control: BUG_CONTROL=1 raises the version from the copy that was edited.
"""

import json
import os
import shutil
import subprocess

import harness
from harness import PORT, SCRATCH, release, until, verdict

env = {**os.environ, "FRESHET_MEMORY_MB": "2500"}
mine, agents, launcher = SCRATCH / "mine", {}, release("c3e0c946")
FIRST, GONE, NARROWED = "127.0.0.1", "127.0.0.2", "127.0.0.3"


def freshet(*words, folder=mine, seconds=120):
    command = ["timeout", seconds, launcher, *words, "--dir", folder]
    return subprocess.run(list(map(str, command)), env=env, capture_output=True, text=True)


def nodes():
    return json.loads(freshet("status", "--json").stdout)["nodes"]


def start_agents(*hosts):
    for host in hosts:
        words = [launcher, "agent", "--dir", SCRATCH / host, "--machine", host]
        agents[host] = subprocess.Popen(words, env=env, stdout=subprocess.DEVNULL)
    assert until(lambda: all(node["ready"] for node in nodes()), 120), freshet("status").stdout


def stop_agents():
    for agent in agents.values():
        agent.terminate()
        agent.wait()


harness._cleanups.append(stop_agents)
machines = "--machines", FIRST, "--machines", f"{GONE}=worker", "--machines", f"{NARROWED}=worker,gateway"
freshet("init", *machines, "--sources", "a", "--shards", 1, "--workers", 2, "--port", PORT).check_returncode()
for host in (FIRST, GONE, NARROWED):
    (SCRATCH / host).mkdir()
    shutil.copy(mine / "cluster.json", SCRATCH / host)
start_agents(FIRST, GONE, NARROWED)

file = json.loads((mine / "cluster.json").read_text())
file["layout"]["machines"][2]["roles"] = ["worker"]
del file["layout"]["machines"][1]
(mine / "cluster.json").write_text(json.dumps(file))
freshet("apply", "--workers", 1, "--gateways", 1).check_returncode()

stop_agents()
launcher = "./freshet"
start_agents(FIRST, NARROWED)
freshet("versions", "--raise", folder=mine if os.environ.get("BUG_CONTROL") else SCRATCH / FIRST).check_returncode()

grown = freshet("apply", "--workers", 2, "--gateways", 2, seconds=30)
misplaced = [
    (node["name"], node["machine"])
    for node in nodes()
    if node["machine"] == GONE or (node["machine"] == NARROWED and node["role"] != "worker")
]
verdict(not misplaced, f"against the layout: {misplaced}; apply said {grown.stdout + grown.stderr!r}")
