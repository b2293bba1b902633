"""`freshet apply` opens a half-loaded new history to clients, and says that all is well.

Promise: docs/operations/backups.md, "An unfinished new history takes no clients", P59 and P87. The same page advises `freshet apply` after an interruption
"if only its gateways had yet to join", and `status` looks the same in both cases: every node ready, no gateway.
Steps: `restore --new-history --machines`, run the agents, and interrupt it while it says "Loading the backup". Run `apply --dir NEW`.
Expected: it refuses, as `up` does. Got: "The cluster has 18 nodes", exit 0, with NEW/unfinished-restore still there. The backup's table is missing, and
writes are acknowledged, which a second restore then throws away.
Cause: ApplyCommand and Steering never call LocalCluster.requireFinished(), and the mark is only in NEW, so an agent's folder can't know either.
Control: with CONTROL=1 the restore is left to finish, and every row is there.
"""

import os
import shutil
import subprocess
import time

import harness
import psycopg
from harness import PORT, SCRATCH, Cluster, attempt, until, verdict

cluster = Cluster("--sources", "a", "--workers", "2", memory_mb=4000)
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY, x text)")
for n in range(0, 400_000, 20_000):
    db.execute(f"INSERT INTO a.t SELECT g, repeat('x', 100) FROM generate_series({n + 1}, {n + 20_000}) g")
backup, new, running = SCRATCH / "backup", SCRATCH / "new", []
cluster.freshet("backup", "--to", str(backup))
cluster.down()


def start(*words, output=subprocess.DEVNULL):
    running.append(subprocess.Popen(["./freshet", *map(str, words)], env=cluster.env, text=True, stdout=output))
    return running[-1]


def stop_all():
    for process in running:
        process.terminate()
        process.wait()


harness._cleanups.append(stop_all)
words = "restore", "--from", backup, "--dir", new, "--new-history", "--machines", "127.0.0.[1-3]"
restore = start(*words, output=subprocess.PIPE)
assert until(lambda: (new / "cluster.json").exists(), 30)
for host in "127.0.0.1", "127.0.0.2", "127.0.0.3":
    (SCRATCH / host).mkdir()
    shutil.copy(new / "cluster.json", SCRATCH / host)
    start("agent", "--dir", SCRATCH / host, "--machine", host)
assert any("Loading" in line for line in restore.stdout)
if not os.environ.get("CONTROL"):
    time.sleep(0.5)
    restore.terminate()
restore.wait()
if start("apply", "--dir", new).wait(120):
    verdict(True, "apply refused")
db = psycopg.connect(
    host="127.0.0.1", port=PORT, user="freshet", password=cluster.password, autocommit=True, dbname="freshet"
)
rows = attempt(db, "SELECT count(*) FROM a.t")
write = attempt(db, "CREATE TABLE a.other (id int PRIMARY KEY)") or attempt(db, "INSERT INTO a.other VALUES (1)")
verdict(
    rows == [(400_000,)], f"apply succeeded; the backup's table gives {rows}, and a write {write or 'is acknowledged'}"
)
