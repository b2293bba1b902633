"""An agent loses track of a node that it starts while the disk is full. The node outlives the agent, which meanwhile starts doubles of it.

Promise: P248 ("Its nodes stop when it is stopped"), P87.
Steps: fill an agent's disk, and kill a gateway. The agent starts it again. Free the disk, wait, and stop the agent. It needs root, for a tmpfs.
Expected: no node is left. Got: the gateway runs on, and holds its ports and its folder. No agent or command knows its pid.
Cause: NodeProcesses.spawn starts the process and then writes its pid file. If that fails, Agent.start says "could not be started",
  and neither keeps nor ends the child. 0.4.0 has the same code.
Control: BUG_CONTROL=1 leaves the disk free.
"""

import json
import os
import shutil
import signal
import subprocess
import time

from harness import PORT, SCRATCH, _cleanups, until, verdict

env = {**os.environ, "FRESHET_MEMORY_MB": "3500"}
mine, disk = SCRATCH / "mine", SCRATCH / "disk"


def freshet(*words):
    return subprocess.run(["./freshet", *map(str, words), "--dir", mine], env=env, capture_output=True, text=True)


def nodes():
    return json.loads(freshet("status", "--json").stdout)["nodes"]


disk.mkdir()
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=600m", "disk", disk], check=True)
_cleanups.append(lambda: subprocess.run(["umount", "-l", disk]))
freshet(
    "init", "--machines", "127.0.0.1", "--sources", "a", "--shards", 1, "--workers", 1, "--port", PORT
).check_returncode()
shutil.copy(mine / "cluster.json", disk)
agent = subprocess.Popen(["./freshet", "agent", "--dir", disk], env=env)
_cleanups.append(lambda: [os.kill(node["pid"], signal.SIGKILL) for node in nodes() if node["pid"]])
_cleanups.append(lambda: (agent.terminate(), agent.wait()))
assert until(lambda: all(node["ready"] for node in nodes()), 180), "the cluster did not start"

filler = disk / "filler"
with filler.open("wb") as out:
    subprocess.run(["cat", "/dev/null" if os.environ.get("BUG_CONTROL") else "/dev/zero"], stdout=out)
os.kill(int((disk / "run/gateway-1.pid").read_text()), signal.SIGKILL)
time.sleep(20)
filler.unlink()
time.sleep(35)
assert until(lambda: all(node["ready"] for node in nodes()), 60), "the gateway did not come back"

agent.terminate()
agent.wait()
time.sleep(5)
left = [node["name"] for node in nodes() if node["up"]]
verdict(not left, f"after the agent had stopped, these nodes still answered: {left}")
