"""A change of `replace_after_seconds` never reaches the agents, so turning replacement on, as the manual says to, replaces nothing.

Promise: P251, and P254: "every setting has the default and the effect that its page gives". docs/reference/settings.md: "To change one later,
edit `settings` in every machine's copy of the file, and run `freshet restart`."
Steps: four machines with agents, and replace_after_seconds=0. Set it to 5 in every copy, and run `freshet restart`. Lose a machine for good.
The control then starts the other agents again, which leaves their nodes running.
Expected: the lost voters run elsewhere within a minute.
Got: they stay lost, with no warning. Once the agents have been started again, they are replaced.
Cause (read): Offers.keepMaking and Offer.period take the setting from the file as it was when the agent started, and `restart` restarts no
agent. A leader with no offers watches no node (LostNodes.round).
"""

import contextlib
import json
import os
import shutil
import signal
import subprocess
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
options = f"--machines 127.0.0.[1-4]={DATA} --machines 127.0.0.9=gateway,worker --port {PORT} --shards 1 --workers 1"
options += " --gateways 1 --set replace_after_seconds=0 --set java_options=-Xmx160m"
freshet("init", *options.split(), "--sources", "").check_returncode()
for number in 1, 2, 3, 4, 9:
    start(f"127.0.0.{number}")
assert until(all_ready, 180), "the cluster did not start"
for file in SCRATCH.glob("*/cluster.json"):
    content = json.loads(file.read_text())
    content["settings"]["replace_after_seconds"] = "5"
    file.write_text(json.dumps(content))
freshet("restart").check_returncode()

victim = next(node["machine"] for node in nodes() if node["role"] == "controller" and not node["leader"])
lose(victim)


def is_healed():
    return (found := nodes()) and all(node["ready"] and node["machine"] != victim for node in found)


if until(is_healed, 60):
    verdict(True, "the lost nodes were replaced")
warned = any("seems lost" in log.read_text() for log in SCRATCH.glob("*/logs/controller-*.log"))
restart_agents()
assert until(is_healed, 120), "the control failed"
verdict(False, f"nothing was replaced in 60 s, until the agents restarted. Warned: {warned}")
