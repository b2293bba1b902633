"""`freshet restart` never gets past its first nodes if each node runs in a container, where it gets the same pid at every start.

Promise: P64; docs/operations/clusters.md, "To supervise nodes yourself instead": a node exits "with 100 when `restart` asks for it to be started again".
Steps: run each node with `freshet node` in a pid namespace of its own, as Docker and Kubernetes do, and start it again when it exits. `freshet restart`.
Expected: every node is restarted, and the command returns.
Got: the first batch restarts and is ready in seconds, and the command says "Waiting for ... to start and catch up" (by the code for an hour).
Cause: Steering.awaitReady (cli/.../machines/Steering.java:163) takes a node for restarted only if its pid differs. `restore` of such stores uses it too.
Control: CONTROL=1 leaves out the namespaces.
"""

import json
import os
import shutil
import subprocess
import threading

import harness
from harness import PORT, SCRATCH, until, verdict

mine = SCRATCH / "mine"
options = "--machines", "127.0.0.1", "--sources", "a", "--workers", "2", "--port", str(PORT)
subprocess.run(["./freshet", "init", "--dir", mine, *options], check=True, stdout=subprocess.DEVNULL)
names = [node["name"] for node in json.loads((mine / "cluster.json").read_text())["nodes"]]
shutil.copy(mine / "cluster.json", SCRATCH / "cluster.json")
container = [] if os.environ.get("CONTROL") else ["unshare", "--pid", "--fork", "--kill-child"]
running, restarted = {}, []


def supervise(name):
    while True:
        running[name] = subprocess.Popen(
            [*container, "./freshet", "node", name, "--cluster", SCRATCH / "cluster.json", "--dir", SCRATCH / name],
            env={**os.environ, "FRESHET_JAVA_OPTS": "-Xmx256m"},
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        if running[name].wait() != 100:
            return
        restarted.append(name)


def all_ready():
    status = subprocess.run(["./freshet", "status", "--json", "--dir", mine], capture_output=True, text=True)
    return status.stdout and all(node["ready"] for node in json.loads(status.stdout)["nodes"])


harness._cleanups.append(lambda: [process.kill() for process in running.values()])
for name in names:
    threading.Thread(target=supervise, args=(name,), daemon=True).start()
assert until(all_ready, 90), "the cluster did not start"
restart = subprocess.Popen(["./freshet", "restart", "--dir", mine], stdout=subprocess.PIPE, text=True)
until(lambda: restart.poll() is not None, 180)
status = restart.poll()
restart.terminate()
said = restart.communicate()[0].splitlines()
verdict(
    status == 0,
    f"status {status}; {len(restarted)} of {len(names)} restarted; all ready: {all_ready()}; {said.count(said[-1])} times: {said[-1]}",
)
