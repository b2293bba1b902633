"""`freshet backup` saves a cluster that runs on several machines.

Promise: docs/operations/upgrading.md sets up three machines, and its "Upgrading" starts with "Take a backup". docs/operations/clusters.md says that
"every other command works from any folder that holds the cluster file".
Steps: init three machines (127.0.0.1 to .3), run an agent for each, write a row, and run `backup` in each machine's folder
and in the operator's own.
Expected: a backup, from every one of them.
Got: "store-1-2 is not running" or the like on the machines, since the command signals a store voter by a local pid and copies
its local folder, and "the cluster isn't running" in the operator's folder.
"""

import os
import shutil
import subprocess

import harness
import psycopg
from harness import PORT, SCRATCH, until, verdict

env = {**os.environ, "FRESHET_MEMORY_MB": "3000"}


def freshet(*words):
    return subprocess.run(["./freshet", *map(str, words)], env=env, capture_output=True, text=True)


mine, hosts = SCRATCH / "mine", ["127.0.0.1", "127.0.0.2", "127.0.0.3"]
freshet(
    "init",
    "--dir",
    mine,
    "--machines",
    "127.0.0.[1-3]",
    "--sources",
    "orders,shipments",
    "--gateways",
    3,
    "--port",
    PORT,
).check_returncode()
for host in hosts:
    (SCRATCH / host).mkdir()
    shutil.copy(mine / "cluster.json", SCRATCH / host)
    agent = subprocess.Popen(
        ["./freshet", "agent", "--dir", SCRATCH / host, "--machine", host], env=env, stdout=subprocess.DEVNULL
    )
    harness._cleanups.append(lambda agent=agent: (agent.terminate(), agent.wait()))


def ready():
    import json

    status = freshet("status", "--json", "--dir", mine)
    return status.returncode == 0 and all(node["ready"] for node in json.loads(status.stdout)["nodes"])


assert until(ready, 120), "the cluster did not start"
db = psycopg.connect((mine / "url").read_text().strip(), autocommit=True)
db.execute("CREATE TABLE orders.t (id int PRIMARY KEY)")
db.execute("INSERT INTO orders.t VALUES (1)")
db.execute("CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM orders.t")

failures = {}
for folder in [*hosts, "mine"]:
    done = freshet("backup", "--dir", SCRATCH / folder, "--to", SCRATCH / f"backup-{folder}")
    if done.returncode:
        failures[folder] = done.stderr.strip()
verdict(not failures, f"backup failed in {len(failures)} of 4 folders: {failures}")
