"""A voter of the controller that is replaced by someone with an old cluster file is taken in by the other two.

Promise: P45, P65. docs/operations/clusters.md lets a machine have any copy of the file.
Steps: three machines run the controller with `freshet node`. controller-3 is lost while the other two restart, so they have no leader, and it is replaced on
a fourth machine. All three are killed as soon as they have met, before the move is in their logs, and the fourth machine is lost. The two start on their
first cluster files. The third machine is back with an empty folder and the first file, and `replace` is run there.
Expected: the three voters become ready.
Got: the two wait for good to hear from "controller-3, which has moved". Their folders rank the lost voter above its successor.
"""

import json
import os
import shutil
import subprocess
import time

import harness
from harness import PORT, SCRATCH, until, verdict

env = {**os.environ, "FRESHET_JAVA_OPTS": "-Xmx300m"}
first, processes = SCRATCH / "first", {}


def freshet(folder, *words):
    done = subprocess.run(["./freshet", *map(str, words), "--dir", folder], capture_output=True, text=True)
    assert done.returncode == 0, done.stderr
    return done.stdout


def copy_of(folder, name):
    (SCRATCH / name).mkdir()
    shutil.copy(folder / "cluster.json", SCRATCH / name)
    return SCRATCH / name


def start(voter, folder):
    words = ["./freshet", "node", voter, "--cluster", folder / "cluster.json", "--dir", folder / voter]
    with (folder / f"{voter}.log").open("a") as log:
        processes[voter] = subprocess.Popen(words, env=env, stdout=log, stderr=log)


def kill(*voters):
    for voter in voters:
        processes[voter].kill()
    for voter in voters:
        processes[voter].wait()


def unready(folder):
    nodes = json.loads(freshet(folder, "status", "--json"))["nodes"]
    return {node["name"]: node["detail"] for node in nodes if node["name"] in processes and not node["ready"]}


def replace_from_the_first_file(name, *options):
    kill(*processes)
    for voter in ("controller-1", "controller-2"):
        start(voter, SCRATCH / voter)
    assert until(lambda: sum("waiting" in (detail or "") for detail in unready(first).values()) == 2, 60)
    old = copy_of(first, name)
    (old / "controller-3").mkdir()
    freshet(old, "go-on", "--without", "controller-3")
    freshet(old, "replace", "controller-3", *options)
    start("controller-3", old)
    return old


harness._cleanups.append(lambda: kill(*processes))
freshet(first, "init", "--machines", "127.0.0.[1-3]", "--sources", "a", "--shards", 1, "--workers", 2, "--port", PORT)
for voter in ("controller-1", "controller-2", "controller-3"):
    start(voter, copy_of(first, voter))
assert until(lambda: not unready(first), 120), "the controller did not start"

replace_from_the_first_file("fourth", "--host", "127.0.0.4")
deadline = time.monotonic() + 60
while not any(SCRATCH.glob("controller-?/controller-?/raft/seats/*")):
    assert time.monotonic() < deadline, "the voters did not meet"
    time.sleep(0.001)
third = replace_from_the_first_file("third")
verdict(until(lambda: not unready(third), 40), f"40 s after the second replacement, not ready: {unready(third)}")
