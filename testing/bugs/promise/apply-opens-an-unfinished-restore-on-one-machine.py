"""`apply` lets clients into a restore on one machine that has not finished, and the next attempt deletes what they commit.

Promise: P208 ("A restore can be interrupted and run again, and an unfinished cluster takes no clients"); P1.
Steps: kill `restore --new-history` while it loads rows. Its nodes run on. Run `apply --gateways 3` on its folder, commit a row through the new
gateway, and run the restore again, as every other command says.
Expected: `apply` refuses, as `up` and `start` do.
Got: it succeeds, and clients find an empty cluster that takes their commits. `backup` of it succeeds too, with no tables.
Cause: Steering.apply looks for the unfinished mark only if the file has no gateways, which is so only on several machines.
LocalCluster.startStopped and Backup.take don't look for it at all.
Control: BUG_CONTROL=1 lets the restore finish.
"""

import json
import os
import subprocess

import psycopg
from harness import PORT, SCRATCH, Cluster, _cleanups, attempt, until, verdict

cluster = Cluster("--sources", "a", "--workers", "2", memory_mb=3500)
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY); INSERT INTO a.t SELECT generate_series(1, 200000)")
cluster.freshet("backup", "--to", str(SCRATCH / "backup"))
cluster.down()

new = SCRATCH / "new"


def freshet(*words):
    return subprocess.Popen([cluster.launcher, *words, "--dir", new], env=cluster.env)


_cleanups.append(lambda: freshet("down").wait())
restore = freshet("restore", "--new-history", "--from", SCRATCH / "backup", "--port", str(PORT + 100))
if not os.environ.get("BUG_CONTROL"):
    assert until(lambda: any("Elected" in log.read_text() for log in new.glob("logs/a-?.log")), 120)
    restore.kill()
restore.wait()
assert os.environ.get("BUG_CONTROL") or (new / "unfinished-restore").exists()

if freshet("apply", "--gateways", "3").wait():
    verdict(True, "apply refused")
port = next(
    node["sql_port"] for node in json.loads((new / "cluster.json").read_text())["nodes"] if node["name"] == "gateway-3"
)
db = psycopg.connect(
    host="127.0.0.1", port=port, user="freshet", dbname="freshet", password=cluster.password, autocommit=True
)
rows = attempt(db, "SELECT count(*) FROM a.t")
write = attempt(db, "CREATE TABLE a.later (id int PRIMARY KEY); INSERT INTO a.later VALUES (1)")
backup = freshet("backup", "--to", SCRATCH / "again").wait()
verdict(
    rows == [(200000,)],
    f"a client read {rows}, its commit gave {write or 'no error'}, and a backup ended with {backup}",
)
