"""What `up`, `backup`, `restore` and `replace` report as done outlives a loss of power.

Promises 1 and 4. docs/operations/backups.md, "Backups".
Steps: on a disk that can lose power (power.py), cut the power just after each of: the first `up`; `backup`; `replace`; `restore` of
a running cluster; `restore --new-history`. Also cut it at random moments of a `restore`.
Expected: the cluster starts with every row and its view; the backup is byte for byte what the command left.
Settings: POWER_FS (ext4, ext4-default, xfs, btrfs).
"""

import hashlib
import os
import random
import subprocess
import time

from harness import Cluster, attempt, verdict
from power import Disk

disk = Disk(os.environ.get("POWER_FS", "ext4"))
cluster = Cluster(
    "--sources",
    "a",
    "--workers",
    "2",
    "--set",
    "storage.memory_bytes=1MB",
    "--set",
    "consensus.checkpoint_bytes=1MB",
    name="disk/cluster",
    memory_mb=4800,
)
backup, rows, problems = disk.path / "backups" / "first", 0, []


def contents(folder):
    return {file: file.is_file() and hashlib.sha256(file.read_bytes()).digest() for file in folder.rglob("*")}


def load(count):
    global rows
    with cluster.connect() as db:
        for _ in range(count):
            db.execute(
                f"INSERT INTO a.t SELECT g, repeat(md5(g::text), 5) FROM generate_series({rows + 1}, {rows + 2000}) g"
            )
            rows += 2000
        db.execute(
            f"SET freshet.min_frontier = '{db.info.parameter_status('freshet.last_commit')}'; SELECT count(*) FROM v"
        )


def start_and_check(after):
    cluster.up()
    with cluster.connect() as db:
        db.execute("SET statement_timeout = '60s'")
        got = [attempt(db, f"SELECT count(*), sum(id) FROM {name}") for name in ("a.t", "v")]
    print(time.strftime("%T"), "after", after, got, cluster.logs_with("damaged"), flush=True)
    if got != [[(rows, rows * (rows + 1) // 2)]] * 2:
        problems.append(f"after {after}, {rows} rows were acknowledged, and the table and the view give {got}")


disk.cut()
first_password = cluster.password
cluster.up()
if cluster.password != first_password:
    problems.append("the cluster that `up` made is gone")
cluster.connect().execute("CREATE TABLE a.t (id int PRIMARY KEY, pad text)").execute(
    "CREATE MATERIALIZED VIEW v AS SELECT * FROM a.t"
)
load(15)
cluster.freshet("backup", "--to", str(backup))
saved, rows_in_backup = contents(backup), rows
disk.cut()
if contents(backup) != saved:
    problems.append("the backup is not whole")
start_and_check("backup")

cluster.kill(cluster.nodes(name="a-2")[0])
load(3)
cluster.freshet("replace", "a-2")
disk.cut()
start_and_check("replace")

began = time.monotonic()
cluster.freshet("restore", "--from", str(backup))
seconds = time.monotonic() - began
disk.cut()
start_and_check("restore")
for _ in range(2):
    load(2)
    restoring = subprocess.Popen(
        ["./freshet", "restore", "--from", backup, "--dir", cluster.dir], env=cluster.env, stdout=subprocess.DEVNULL
    )
    time.sleep(random.uniform(0.1, 0.7) * seconds)
    disk.cut(torn=True)
    restoring.wait()
    start_and_check("part of a restore")

cluster.down()
cluster.dir, rows = disk.path / "new" / "cluster", rows_in_backup
cluster.freshet("restore", "--from", str(backup), "--new-history")
disk.cut()
start_and_check("restore --new-history")
verdict(not problems, problems or "nothing was lost")
