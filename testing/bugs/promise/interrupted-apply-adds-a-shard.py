"""An `apply` that moves a shard off a machine, and is interrupted and run again, adds a shard that nobody asked for.

Promise: P63 ("An interrupted command can be run again, and acts at most once"), docs/operations/clusters.md.
Steps: take a machine with some of a shard's voters out of the layout. Interrupt `apply` once the new shard has joined, and run it again.
Expected: one shard, as the layout said.
Got: the first run rewrites the layout to two shards, and the second has another one join. Both stay.
Cause: LayoutDrift.staying counts a condemned shard if any of its voters' machines stays, while Placer drains it whole. So the written number follows the
count up when the new shard joins. 0.4.0 counts in the same way.
Control: BUG_CONTROL=1 lets the first `apply` finish.
"""

import json
import os
import shutil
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
machines = "--machines", "127.0.0.1", "--machines", "127.0.0.2=store"
freshet("init", *machines, "--sources", "a", "--shards", 1, "--workers", 1, "--port", PORT).check_returncode()
for host in ("127.0.0.1", "127.0.0.2"):
    (SCRATCH / host).mkdir()
    shutil.copy(mine / "cluster.json", SCRATCH / host)
    words = ["./freshet", "agent", "--dir", SCRATCH / host, "--machine", host]
    agents[host] = subprocess.Popen(words, env=env, stdout=subprocess.DEVNULL)
assert until(lambda: all(node["ready"] for node in nodes()), 120), "the cluster did not start"

file = json.loads((mine / "cluster.json").read_text())
del file["layout"]["machines"][1]
(mine / "cluster.json").write_text(json.dumps(file))
first = subprocess.Popen(["./freshet", "apply", "--dir", mine], env=env)
if not os.environ.get("BUG_CONTROL"):
    assert until(lambda: "store-2-1" in (mine / "cluster.json").read_text(), 60), "no shard joined"
    first.terminate()
first.wait()
freshet("apply").check_returncode()

stores = [node["name"] for node in nodes() if node["role"] == "store"]
shards = json.loads((mine / "cluster.json").read_text())["layout"]["shards"]
verdict(len(stores) == 3 and shards == 1, f"the layout asks for {shards} shards, and the stores are {stores}")
