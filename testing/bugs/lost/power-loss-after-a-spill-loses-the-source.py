"""A loss of power soon after tables have spilled loses no acknowledged row.

Promise 1. docs/start/install.md asks only for "a disk that honours fsync". Disk.saveMap: "Durably saves one of this disk's maps".
Steps: on a disk that can lose power (power.py; ext4 without a journal), load tables that spill, through several checkpoints. Cut the
power, run e2fsck as a boot would, and `up`, up to five times. (The small settings only save loading gigabytes.)
Expected: the cluster starts, no node finds a checkpoint damaged, and every row is there.
Got: voters drop their checkpoints, because one empty file of each is missing: RocksDB's NNNNNN.log, which the checkpoint copies and
nobody ever syncs. The log before the checkpoint is gone, so when all three do so after one cut, the source never starts again.
"""

import os
import subprocess

from harness import Cluster, attempt, verdict
from power import Disk, run

TABLES, ROWS, damaged = 30, 5000, set()
disk = Disk(os.environ.get("POWER_FS", "ext4-bare"))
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
db = cluster.connect()
for n in range(TABLES):
    db.execute(f"CREATE TABLE a.t{n} (id int PRIMARY KEY, pad text)")
run("sync", "--file-system", disk.path)
for cut in range(5):
    for n in range(TABLES):
        db.execute(
            f"INSERT INTO a.t{n} SELECT g, repeat(md5(g::text), 6) FROM generate_series({cut * ROWS + 1}, {(cut + 1) * ROWS}) g"
        )
    disk.cut()
    run(
        "rm", "-rf", *(cluster.dir / name for name in ("run", "logs", "url"))
    )  # They are not synced, so e2fsck may leave anything there.
    up = subprocess.run(
        ["timeout", "40", "./freshet", "up", "--allow-faults", "--dir", cluster.dir],
        env=cluster.env,
        capture_output=True,
        text=True,
    )
    damaged |= set(cluster.logs_with("is damaged or missing"))
    print(f"cut {cut + 1}: nodes that have dropped a checkpoint: {sorted(damaged)}")
    if up.returncode:
        verdict(
            False,
            f"after cut {cut + 1} the cluster doesn't start: {up.stderr.strip()} "
            f"{[line for line in cluster.freshet('status', check=False).stdout.splitlines() if line.startswith('a-')]}",
        )
    db = cluster.connect()
    if (counts := [attempt(db, f"SELECT count(*) FROM a.t{n}") for n in range(TABLES)]) != [
        [((cut + 1) * ROWS,)]
    ] * TABLES:
        verdict(False, f"after cut {cut + 1}, each table should have {(cut + 1) * ROWS} rows: {counts}")
verdict(not damaged, f"every row is there; nodes that dropped a checkpoint: {sorted(damaged)}")
