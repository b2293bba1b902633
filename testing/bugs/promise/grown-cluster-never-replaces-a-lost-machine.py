"""After `apply --voters 5`, a lost machine's nodes are never replaced while one of the two new controllers leads, and no log says why.

Promise: P251: "With agents and a machine that qualifies, a voter or replica that is silent for `replace_after_seconds` is started elsewhere
with no operator. Otherwise the controller's log says what is missing."
Steps: six machines with agents, and replace_after_seconds=5. Grow to five voters. End the controller's leader until controller-4 or
controller-5 leads. Lose another machine for good. The control then starts the other agents again, which leaves their nodes running.
Expected: the lost voters run elsewhere within a minute.
Got: they stay lost, with no warning. Once the agents have been started again, they are replaced.
Cause (read): Offers.keepMaking makes its clients once, for the controllers that the cluster had when the agent started. A leader with no
offers watches no node (LostNodes.round). `freshet restart` doesn't restart agents.
"""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

from harness import PORT, SCRATCH, _cleanups, until, verdict

MINE = SCRATCH / "mine"
ENV = {**os.environ, "FRESHET_MEMORY_MB": "1500"}
DATA = "source,replica,controller,store,capture"
agents = {}


def freshet(*words, seconds=300):
    command = ["./freshet", *map(str, words), "--dir", MINE]
    return subprocess.run(command, env=ENV, capture_output=True, text=True, timeout=seconds)


def start(machine):
    folder = SCRATCH / machine
    if not folder.exists():
        folder.mkdir()
        shutil.copy(MINE / "cluster.json", folder)
    command = ["./freshet", "agent", "--dir", folder, "--machine", machine]
    agents[machine] = subprocess.Popen(command, env=ENV, stdout=subprocess.DEVNULL)


def end_agent(machine):
    """Its nodes run on."""
    agents[machine].kill()
    agents.pop(machine).wait()


def lose(machine):
    end_agent(machine)
    for file in (SCRATCH / machine).glob("run/*.pid"):
        with contextlib.suppress(OSError):
            pid = int(file.read_text())
            if str(SCRATCH / machine) in Path(f"/proc/{pid}/cmdline").read_text():
                os.kill(pid, signal.SIGKILL)


def nodes():
    return json.loads(freshet("status", "--json").stdout or '{"nodes": []}')["nodes"]


def all_ready():
    return (found := nodes()) and all(node["ready"] for node in found)


def restart_agents():
    for machine in list(agents):
        end_agent(machine)
        start(machine)


_cleanups.append(lambda: [lose(machine) for machine in list(agents)])
options = f"--machines 127.0.0.[1-6]={DATA} --machines 127.0.0.9=gateway,worker --port {PORT} --shards 1 --workers 1"
options += " --gateways 1 --set replace_after_seconds=5 --set java_options=-Xmx160m"
freshet("init", *options.split(), "--sources", "").check_returncode()
for number in 1, 2, 3, 4, 5, 6, 9:
    start(f"127.0.0.{number}")
assert until(all_ready, 180), "the cluster did not start"
freshet("apply", "--voters", 5).check_returncode()


def leader():
    return next((node for node in nodes() if node["role"] == "controller" and node["leader"]), None)


for _ in range(30):
    assert until(all_ready, 120), "a node did not come back"
    leading = until(leader, 60)
    if leading["name"] in ("controller-4", "controller-5"):
        break
    os.kill(int((SCRATCH / leading["machine"] / "run" / f"{leading['name']}.pid").read_text()), signal.SIGKILL)
    time.sleep(2)
else:
    raise RuntimeError("no new voter came to lead")

victim = next(node["machine"] for node in nodes() if node["role"] == "controller" and not node["leader"])
lose(victim)


def is_healed():
    return (found := nodes()) and all(node["ready"] and node["machine"] != victim for node in found)


if until(is_healed, 60):
    assert leader()["name"] in ("controller-4", "controller-5"), "an old voter took over meanwhile"
    verdict(True, "the lost nodes were replaced")
warned = any("seems lost" in log.read_text() for log in SCRATCH.glob("*/logs/controller-*.log"))
restart_agents()
assert until(is_healed, 120), "the control failed"
verdict(False, f"nothing was replaced in 60 s under {leading['name']}, until the agents restarted. Warned: {warned}")
