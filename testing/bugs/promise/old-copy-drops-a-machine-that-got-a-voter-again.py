"""`apply` through an old copy of the cluster file is refused once a machine that was taken out has been given a voter.

Promise: P252, docs/operations/clusters.md: "Other commands work from any folder that holds the cluster file, even an old copy."
Steps: keep a copy. Take a machine out, and `apply`. Later move a lost voter there with `replace --host`. Run `apply` in the old copy.
Expected: nothing to do, as in a current copy.
Got: "a-3 is on 127.0.0.2, which the layout lacks", though that copy listed the machine until this command took it out.
Cause: LayoutDrift.withAppliedEdits drops the machine, since `replace` doesn't log it. withNewMachines doesn't bring it back, since the old copy
has a node there, which has long left. It is new since 0.4.0, whose copies kept the machine.
Control: BUG_CONTROL=1 uses the current copy.
"""

import json
import os
import shutil
import signal
import subprocess

import harness
from harness import PORT, SCRATCH, until, verdict

env = {**os.environ, "FRESHET_MEMORY_MB": "2500"}
mine, agents = SCRATCH / "mine", {}


def freshet(*words, folder=mine, seconds=120):
    command = ["timeout", seconds, "./freshet", *words, "--dir", folder]
    return subprocess.run(list(map(str, command)), env=env, capture_output=True, text=True)


def nodes():
    return json.loads(freshet("status", "--json").stdout)["nodes"]


harness._cleanups.append(lambda: [(agent.terminate(), agent.wait()) for agent in agents.values()])
machines = "--machines", "127.0.0.1", "--machines", "127.0.0.2=worker"
freshet("init", *machines, "--sources", "a", "--shards", 1, "--workers", 2, "--port", PORT).check_returncode()
file = json.loads((mine / "cluster.json").read_text())
del file["layout"]["machines"][1]["roles"]
(mine / "cluster.json").write_text(json.dumps(file))
for host in ("127.0.0.1", "127.0.0.2"):
    (SCRATCH / host).mkdir()
    shutil.copy(mine / "cluster.json", SCRATCH / host)
    words = ["./freshet", "agent", "--dir", SCRATCH / host, "--machine", host]
    agents[host] = subprocess.Popen(words, env=env, stdout=subprocess.DEVNULL)
assert until(lambda: all(node["ready"] for node in nodes()), 120), "the cluster did not start"
freshet("apply").check_returncode()
shutil.copytree(mine, SCRATCH / "old")

file = json.loads((mine / "cluster.json").read_text())
del file["layout"]["machines"][1]
(mine / "cluster.json").write_text(json.dumps(file))
freshet("apply").check_returncode()
assert all(node["machine"] == "127.0.0.1" for node in nodes())

os.kill(int((SCRATCH / "127.0.0.1/run/a-3.pid").read_text()), signal.SIGSTOP)
moved = freshet("replace", "a-3", "--host", "127.0.0.2")
assert not moved.returncode, moved.stderr

applied = freshet("apply", folder=mine if os.environ.get("BUG_CONTROL") else SCRATCH / "old")
verdict(not applied.returncode, f"apply said {applied.stdout + applied.stderr!r}")
