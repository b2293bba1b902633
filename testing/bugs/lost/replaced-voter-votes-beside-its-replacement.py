"""A voter that has been replaced never votes beside its replacement.

Promise: P1, P5, P65. docs/internals/replication.md: "Nodes refuse a peer whose address is not the one that they know, so the old machine can't vote
beside its replacement." docs/operations/clusters.md: nodes may be run with `freshet node`, and docs/operations/clusters.md lets a machine have any copy of the file.
Steps: three machines run `freshet node`, each with its copy of the cluster file. a-3 hangs (SIGSTOP), and is replaced on a fourth machine, which catches
up. Later, during an outage of the controller, a-1 is restarted on its own folder, and the old a-3 wakes. a-2 is paused: row 2 is acknowledged. Then a-1 is
paused instead: row 3 is acknowledged. Everything is resumed. No disk is bad, and no `go-on` is used.
(The controllers are restarted once while a-3 hangs, only so that no news waits in its socket, as none would behind a cut link.)
Expected: row 2 is refused or kept.
Got: rows 2 and 3 are both acknowledged at one position, by {a-1, the old a-3} and by {a-2, the new a-3}, and row 2 is gone.
"""

import json
import os
import shutil
import signal
import subprocess
import time

import harness
import psycopg
from harness import PORT, SCRATCH, attempt, until, verdict

env = {**os.environ, "FRESHET_JAVA_OPTS": "-Xmx300m"}
mine, processes = SCRATCH / "mine", {}


def freshet(*words):
    return subprocess.run(
        ["./freshet", *map(str, words), "--dir", mine], capture_output=True, text=True, check=True
    ).stdout


def start(name, host, key=None):
    if not (SCRATCH / host).exists():
        (SCRATCH / host).mkdir()
        shutil.copy(mine / "cluster.json", SCRATCH / host)
    words = ["./freshet", "node", name, "--cluster", SCRATCH / host / "cluster.json", "--dir", SCRATCH / host / name]
    with (SCRATCH / host / f"{name}.log").open("a") as log:
        processes[key or name] = subprocess.Popen(words, env=env, stdout=log, stderr=log)


def send(sign, *names):
    for name in names:
        processes[name].send_signal(sign)


def restart(*names):
    send(signal.SIGKILL, *names)
    for name in names:
        processes[name].wait()
        start(name, nodes[name]["host"])


def ready():
    return {node["name"] for node in json.loads(freshet("status", "--json"))["nodes"] if node["ready"]}


def insert(row):
    """The position at which it was acknowledged, or None."""
    for _ in range(4):
        if attempt(db, f"INSERT INTO a.t VALUES ({row})") == []:
            return db.info.parameter_status("freshet.last_commit")


harness._cleanups.append(lambda: [(process.kill(), process.wait()) for process in processes.values()])
freshet("init", "--machines", "127.0.0.[1-3]", "--sources", "a", "--shards", 1, "--workers", 2, "--port", PORT)
file = json.loads((mine / "cluster.json").read_text())
nodes = {node["name"]: node for node in file["nodes"] if node["role"] != "capture"}
controllers = [name for name in nodes if name.startswith("controller")]
for name, node in nodes.items():
    start(name, node["host"])
assert until(lambda: ready() == set(nodes), 120), "the cluster did not start"
gateway = nodes["gateway-1"]
db = psycopg.connect(
    host=gateway["host"],
    port=gateway["sql_port"],
    user="freshet",
    password=file["settings"]["password"],
    autocommit=True,
)
db.execute("CREATE TABLE a.t (id int PRIMARY KEY)")
assert insert(1)
db.execute("SET statement_timeout = '3s'")

restart("a-3")  # So that it follows the membership through a controller, and not through a node that was up sooner.
assert until(lambda: ready() == set(nodes), 60)
send(signal.SIGSTOP, "a-3")
restart(*controllers)
assert until(lambda: ready() == set(nodes) - {"a-3"}, 60)
freshet("replace", "a-3", "--host", "127.0.0.4")
start("a-3", "127.0.0.4", key="new a-3")
assert until(lambda: ready() == set(nodes), 60), "the replacement did not catch up"

send(signal.SIGSTOP, *controllers)
restart("a-1")
send(signal.SIGCONT, "a-3")
assert until(lambda: "a-1" in ready(), 40), (
    "a-1 did not come back: " + (SCRATCH / nodes["a-3"]["host"] / "a-3.log").read_text()[-600:] + freshet("status")
)
send(signal.SIGSTOP, "a-2")
second = insert(2)
send(signal.SIGSTOP, "a-1")
time.sleep(1)
send(signal.SIGCONT, "a-2")
third = insert(3)
send(signal.SIGCONT, "a-1", *controllers)
time.sleep(8)
rows = until(lambda: isinstance(rows := attempt(db, "SELECT id FROM a.t ORDER BY id"), list) and rows, 30)
verdict(
    rows and (not second or (2,) in rows) and (not third or (3,) in rows),
    f"row 2 was acknowledged at {second} and row 3 at {third}; the table has {rows}",
)
