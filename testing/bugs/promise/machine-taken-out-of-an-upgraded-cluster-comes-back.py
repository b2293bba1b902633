"""In a cluster that 0.4.0 made, a machine that is drained and then taken out comes back, into every copy of the cluster file, and gets nodes.

Promise: P252, docs/operations/clusters.md: "Other commands work from any folder that holds the cluster file", and "drain them, and take the machine out of the layout". P63.
Steps: raise a cluster whose file is of 0.4.0. Drain a machine's worker, stop its agent, take it out of the layout, and run `apply`. Run a plain `apply` in the folder
of an agent that remains. Then run `apply --workers 2` in the copy that was edited.
Expected: a second worker on a machine that is there.
Got: the edited copy lists the machine again. The worker is placed there, and the command keeps waiting for it.
Cause: the raise logs no machines, so LayoutDrift.lastApplied knows only those with nodes. Other copies take the empty machine for an edit of their own, and keep it.
Their `apply` then logs it for all. In 0.4.0 other copies kept the machine too, but the edited one never got it back.
Control: BUG_CONTROL=1 runs one `apply`, which changes no node, straight after the raise.
"""

import json
import os
import shutil
import subprocess

import harness
from harness import PORT, SCRATCH, release, until, verdict

env = {**os.environ, "FRESHET_MEMORY_MB": "2500"}
mine, agents = SCRATCH / "mine", {}


def freshet(*words, folder=mine, seconds=120, launcher="./freshet"):
    command = ["timeout", seconds, launcher, *words, "--dir", folder]
    return subprocess.run(list(map(str, command)), env=env, capture_output=True, text=True)


def nodes():
    return json.loads(freshet("status", "--json").stdout)["nodes"]


harness._cleanups.append(lambda: [(agent.terminate(), agent.wait()) for agent in agents.values()])
machines = "--machines", "127.0.0.1", "--machines", "127.0.0.2=worker", "--machines", "127.0.0.3=worker"
sizes = "--sources", "a", "--shards", 1, "--workers", 2
freshet("init", *machines, *sizes, "--port", PORT, launcher=release("c3e0c946")).check_returncode()
for host in ("127.0.0.1", "127.0.0.2", "127.0.0.3"):
    (SCRATCH / host).mkdir()
    shutil.copy(mine / "cluster.json", SCRATCH / host)
    words = ["./freshet", "agent", "--dir", SCRATCH / host, "--machine", host]
    agents[host] = subprocess.Popen(words, env=env, stdout=subprocess.DEVNULL)
assert until(lambda: all(node["ready"] for node in nodes()), 120), "the cluster did not start"

freshet("versions", "--raise").check_returncode()
if os.environ.get("BUG_CONTROL"):
    freshet("apply").check_returncode()

freshet("drain", *(node["name"] for node in nodes() if node["machine"] == "127.0.0.2")).check_returncode()
agents["127.0.0.2"].terminate()
agents["127.0.0.2"].wait()
file = json.loads((mine / "cluster.json").read_text())
del file["layout"]["machines"][1]
(mine / "cluster.json").write_text(json.dumps(file))
freshet("apply").check_returncode()

freshet("apply", folder=SCRATCH / "127.0.0.1").check_returncode()
grown = freshet("apply", "--workers", 2, seconds=30)
stranded = [node["name"] for node in nodes() if node["machine"] == "127.0.0.2"]
verdict(not stranded, f"the machine that was taken out has {stranded}; apply said {grown.stdout + grown.stderr!r}")
