"""A cluster on several machines can be restored from its backup.

Promise: docs/operations/backups.md, "Backups", and P60 and P61 of testing/checker/PROMISES.md.
Steps: init three machines (127.0.0.1 to .3), run an agent for each, commit a row, take a backup, and commit another. Restore its stores.
Then stop the agents, restore it with --new-history and --machines, and run agents on the new file.
Expected: every store voter begins again, and the view has both rows. The new cluster is on the three machines, and its view has the first.
Got: the first was refused, and a new cluster could only have every node on 127.0.0.1.
"""

import json
import os
import shutil
import subprocess

import harness
import psycopg
from harness import PORT, SCRATCH, until, verdict

HOSTS = ["127.0.0.1", "127.0.0.2", "127.0.0.3"]
env = {**os.environ, "FRESHET_MEMORY_MB": "3000"}
mine, restored, backup = SCRATCH / "mine", SCRATCH / "restored", SCRATCH / "backup"
running = []


def freshet(*words):
    return subprocess.run(["./freshet", *map(str, words)], env=env, capture_output=True, text=True)


def start(*words):
    running.append(subprocess.Popen(["./freshet", *map(str, words)], env=env, stdout=subprocess.DEVNULL))
    return running[-1]


def stop_all():
    for process in running:
        process.terminate()
        process.wait()


def start_agents(folder):
    for host in HOSTS:
        own = SCRATCH / f"{folder.name}-{host}"
        own.mkdir()
        shutil.copy(folder / "cluster.json", own)
        start("agent", "--dir", own, "--machine", host)


def nodes(folder):
    return json.loads(freshet("status", "--json", "--dir", folder).stdout)["nodes"]


def run(folder, sql):
    with psycopg.connect((folder / "url").read_text().strip(), autocommit=True) as connection:
        cursor = connection.execute(sql)
        return sorted(cursor.fetchall()) if cursor.description else None


def store_pids():
    return {path.read_text() for path in SCRATCH.glob("mine-*/run/store-*.pid")}


harness._cleanups.append(stop_all)
freshet("init", "--dir", mine, "--machines", "127.0.0.[1-3]", "--sources", "a", "--port", PORT).check_returncode()
start_agents(mine)
assert until(lambda: all(node["ready"] for node in nodes(mine)), 120), "the cluster did not start"
run(mine, "CREATE TABLE a.t (id int PRIMARY KEY)")
run(mine, "CREATE MATERIALIZED VIEW v AS SELECT id FROM a.t")
run(mine, "INSERT INTO a.t VALUES (1)")
freshet("backup", "--dir", mine, "--to", backup).check_returncode()
run(mine, "INSERT INTO a.t VALUES (2)")

before = store_pids()
assert before, "no store voter has a pid file"
stores = freshet("restore", "--from", backup, "--dir", mine)
if stores.returncode or before & store_pids():
    verdict(False, f"restoring the stores said {(stores.stdout + stores.stderr).strip()!r}")
caught_up = run(mine, "SELECT * FROM v")
stop_all()

restore = start("restore", "--from", backup, "--dir", restored, "--new-history", "--machines", "127.0.0.[1-3]")
if not until(lambda: (restored / "cluster.json").exists(), 30):
    verdict(False, "no new history was laid out on the machines")
start_agents(restored)
assert restore.wait(300) == 0, "the new history was not loaded"
hosts = sorted({node["host"] for node in json.loads((restored / "cluster.json").read_text())["nodes"]})
taken_back = run(restored, "SELECT * FROM v")
verdict(
    caught_up == [(1,), (2,)] and hosts == HOSTS and taken_back == [(1,)],
    f"the restored stores show {caught_up}; the new history is on {hosts}, and shows {taken_back}",
)
