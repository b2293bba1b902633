"""Replacing a store's voter onto a machine for workers lowers the layout's number of shards, and the next `apply` drains a shard for good.

Promise: P63, P65, docs/operations/clusters.md: `apply` keeps the nodes in step with the layout, which nobody has edited.
Steps: in a cluster of two shards, lose the machine of one store voter. Run `replace --host` onto a machine whose roles are `worker`. Bring the machine back, and run a plain `apply`.
Expected: `replace` refuses, or the cluster goes on having two shards.
Got: `replace` writes `"shards": 1` into the cluster file in silence. `apply` then drains that shard, and none joins, so all views are on the other.
Cause: LayoutDrift.staying leaves out a shard with one voter where its role isn't allowed. LayoutDrift.follow takes that for a drain that was made
through another copy, and lowers the number. 0.4.0 keeps two shards.
Control: BUG_CONTROL=1 replaces the voter onto a machine that may run anything.
"""

import json
import os
import shutil
import subprocess

import harness
from harness import PORT, SCRATCH, until, verdict

env = {**os.environ, "FRESHET_MEMORY_MB": "3000"}
mine, agents = SCRATCH / "mine", {}
FIRST, LOST, SPARE = "127.0.0.1", "127.0.0.2", "127.0.0.3"


def freshet(*words):
    command = ["timeout", 120, "./freshet", *words, "--dir", mine]
    return subprocess.run(list(map(str, command)), env=env, capture_output=True, text=True)


def nodes():
    return json.loads(freshet("status", "--json").stdout)["nodes"]


def start_agent(host):
    words = ["./freshet", "agent", "--dir", SCRATCH / host, "--machine", host]
    agents[host] = subprocess.Popen(words, env=env, stdout=subprocess.DEVNULL)


def read_file():
    return json.loads((mine / "cluster.json").read_text())


harness._cleanups.append(lambda: [(agent.terminate(), agent.wait()) for agent in agents.values()])
machines = "--machines", FIRST, "--machines", f"{LOST}=store", "--machines", f"{SPARE}=worker"
freshet("init", *machines, "--sources", "a", "--shards", 2, "--workers", 1, "--port", PORT).check_returncode()
file = read_file()
for number, node in enumerate(node for node in file["nodes"] if node["role"] == "store"):
    host = LOST if node["name"] == "store-1-1" else FIRST
    node.update(host=host, machine=host, port=PORT + 100 + number)
(mine / "cluster.json").write_text(json.dumps(file))
for host in (FIRST, LOST, SPARE):
    (SCRATCH / host).mkdir()
    shutil.copy(mine / "cluster.json", SCRATCH / host)
    start_agent(host)
assert until(lambda: all(node["ready"] for node in nodes()), 120), "the cluster did not start"

agents[LOST].terminate()
agents[LOST].wait()
replaced = freshet("replace", "store-1-1", "--host", FIRST if os.environ.get("BUG_CONTROL") else SPARE)
if replaced.returncode:
    assert SPARE in replaced.stderr, replaced.stderr
    verdict(True, f"replace refused: {replaced.stderr.strip()}")
assert until(lambda: all(node["ready"] for node in nodes()), 120), "the new voter did not catch up"

start_agent(LOST)
written = read_file()["layout"]["shards"]
applied = freshet("apply")
applied.check_returncode()
shards = {node["shard"] for node in read_file()["nodes"] if node["role"] == "store"}
verdict(len(shards) == 2, f"the layout had {written} shards, the cluster has {shards}; apply said {applied.stdout!r}")
