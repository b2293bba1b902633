"""A cluster on several machines can be restored from its backup.

Promise: docs/operations.md, "Backups", and P60 and P61 of docs/promises.md.
Steps: init three machines (127.0.0.1 to .3), run an agent for each, and take a backup. Restore its stores. Then stop the agents, and
restore it with --new-history.
Expected: the stores are restored, and the new cluster is laid out on the three machines.
Got: the first is refused, and the new cluster has every node on 127.0.0.1.
"""

import json
import os
import shutil
import subprocess

import harness
from harness import PORT, SCRATCH, until, verdict

env = {**os.environ, "FRESHET_MEMORY_MB": "3000"}
mine, restored, backup = SCRATCH / "mine", SCRATCH / "restored", SCRATCH / "backup"


def freshet(*words):
    return subprocess.run(["./freshet", *map(str, words)], env=env, capture_output=True, text=True)


def stop_agents():
    for agent in agents:
        agent.terminate()
        agent.wait()


def is_ready():
    return all(node["ready"] for node in json.loads(freshet("status", "--json", "--dir", mine).stdout)["nodes"])


freshet("init", "--dir", mine, "--machines", "127.0.0.[1-3]", "--sources", "a", "--port", PORT).check_returncode()
agents = []
harness._cleanups += [stop_agents, lambda: freshet("down", "--dir", restored)]
for host in ("127.0.0.1", "127.0.0.2", "127.0.0.3"):
    (SCRATCH / host).mkdir()
    shutil.copy(mine / "cluster.json", SCRATCH / host)
    words = ["./freshet", "agent", "--dir", SCRATCH / host, "--machine", host]
    agents.append(subprocess.Popen(words, env=env, stdout=subprocess.DEVNULL))
assert until(is_ready, 120), "the cluster did not start"
freshet("backup", "--dir", mine, "--to", backup).check_returncode()

stores = freshet("restore", "--from", backup, "--dir", mine)
stop_agents()
freshet("restore", "--from", backup, "--dir", restored, "--new-history").check_returncode()
hosts = sorted({node["host"] for node in json.loads((restored / "cluster.json").read_text())["nodes"]})
verdict(
    stores.returncode == 0 and len(hosts) == 3,
    f"the new history is on {hosts}; restoring the stores said {(stores.stdout + stores.stderr).strip()!r}",
)
