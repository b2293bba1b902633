"""A machine with an old cluster file joins the cluster, also after a machine whose voters were replaced has come back.

Promise: P45, P65. docs/operations/clusters.md: "A new machine needs only an agent and any copy of the file", and the agent stops a node that has left.
Steps: three agents. Machine 3 goes down, and its voters are replaced on machine 4. Then all machines are rebooted, up to four times: machine 3 comes
back too, and machine 1 has the first cluster file, as on an old disk. Those two start 8 s before the others.
Expected: machine 3 hears that its voters have left, and every member becomes ready.
Got: machine 3 keeps epoch 0 and runs its old voters for good. Some of machine 1's nodes keep the old membership too, so they and the new voters never
become ready together, for as long as machine 3 runs.
"""

import json
import os
import shutil
import subprocess
import time

import harness
from harness import PORT, SCRATCH, until, verdict

env = {**os.environ, "FRESHET_MEMORY_MB": "2000"}
mine, first, agents = SCRATCH / "mine", SCRATCH / "first.json", {}


def freshet(*words):
    return subprocess.run(
        ["./freshet", *map(str, words), "--dir", mine], env=env, capture_output=True, text=True, check=True
    ).stdout


def boot(n, old=True):
    host = f"127.0.0.{n}"
    (SCRATCH / host).mkdir(exist_ok=True)
    if old:
        shutil.copy(first, SCRATCH / host / "cluster.json")
    words = ["./freshet", "agent", "--dir", SCRATCH / host, "--machine", host]
    agents[n] = subprocess.Popen(words, env=env, stdout=subprocess.DEVNULL)


def stop(n):
    agents[n].terminate()
    agents[n].wait()


def unready():
    nodes = json.loads(freshet("status", "--json"))["nodes"]
    return {node["name"]: node["detail"] for node in nodes if not node["ready"] and node["machine"] != "127.0.0.3"}


harness._cleanups.append(lambda: [stop(n) for n in agents])
freshet("init", "--machines", "127.0.0.[1-3]", "--sources", "a", "--shards", 1, "--workers", 3, "--port", PORT)
shutil.copy(mine / "cluster.json", first)
for n in (1, 2, 3):
    boot(n)
assert until(lambda: not unready(), 120), "the cluster did not start"
stop(3)
for node in json.loads(first.read_text())["nodes"]:
    if node["host"] == "127.0.0.3" and node["role"] in ("source", "controller", "store", "capture"):
        freshet("replace", node["name"], "--host", "127.0.0.4")
(SCRATCH / "127.0.0.4").mkdir()
shutil.copy(mine / "cluster.json", SCRATCH / "127.0.0.4")
agents[4] = subprocess.Popen(
    ["./freshet", "agent", "--dir", SCRATCH / "127.0.0.4", "--machine", "127.0.0.4"], env=env, stdout=subprocess.DEVNULL
)
assert until(lambda: not unready(), 60), unready()
for round in range(1, 5):
    for n in list(agents):
        stop(n)
    boot(3)
    boot(1)
    time.sleep(8)
    boot(2, old=False)
    boot(4, old=False)
    if not until(lambda: not unready(), 60):
        verdict(False, f"a minute after reboot {round}, these are not ready: {unready()}")
verdict(True, "every reboot ended with all nodes ready")
