"""A worker's checkpoint that a loss of power has torn costs only a rebuild.

Promise: docs/internals/controller.md, "Checkpoints": nothing is synced, and one that is damaged "costs only the rebuild". Promise 2.
Steps: on a disk that can lose power (power.py), views whose state is in sorted files take checkpoints. The kernel has written everything
back except a stretch in the middle of some sorted files. Cut the power, start, change every row, and compare the views with queries.
Expected: the views equal their queries, and no node stops.
"""

import os
import random
import time

import power
from harness import Cluster, attempt, verdict

QUERIES = [
    "SELECT count(*), sum(x.v + y.v), max(x.pad || y.pad) FROM a.t x JOIN a.t y ON x.id = y.id + 1",
    "SELECT count(DISTINCT pad), min(pad), max(v) FROM a.t",
    "SELECT percentile_disc(0.3) WITHIN GROUP (ORDER BY pad) FROM a.t",
    "SELECT count(*), sum(s) FROM (SELECT pad, sum(v) s FROM a.t GROUP BY pad) g",
    "SELECT id, pad FROM a.t ORDER BY pad DESC, id LIMIT 5",
    "SELECT count(*) FROM a.t x WHERE NOT EXISTS (SELECT FROM a.t y WHERE y.pad = x.pad AND y.id > x.id)",
]


class Disk(power.Disk):
    holes = 0

    def write_some_back(self):
        share = random.choice([0.1, 0.4, 1])
        torn = {
            file.stat().st_ino
            for file in self.path.rglob("*.sorted")
            if file.stat().st_size > 200_000 and random.random() < share
        }
        for path in filter(lambda path: path.is_file(), self.path.rglob("*")):
            with path.open("rb") as file:
                pages = path.stat().st_size // 4096
                hole = random.randrange(1, pages // 2) if path.stat().st_ino in torn else None
                if hole is None:
                    power._libc.sync_file_range(file.fileno(), 0, 0, 7)
                elif path.parent.name == "scratch" or path.stat().st_nlink == 1:
                    power._libc.sync_file_range(file.fileno(), 0, 4096 * hole, 7)
                    power._libc.sync_file_range(file.fileno(), 4096 * (hole + pages // 4), 0, 7)
                    self.holes += 1
        with open(self.path / "commit", "ab", 0) as file:
            file.write(b"x")
            os.fsync(file.fileno())


disk = Disk(os.environ.get("POWER_FS", "ext4"))
cluster = Cluster(
    "--sources",
    "a",
    "--workers",
    "2",
    "--set",
    "worker.checkpoint_rows=1",
    "--set",
    "worker.structure_mb=1",
    "--set",
    "worker.checkpoint_seconds=2",
    "--set",
    "storage.memory_bytes=8MB",
    name="disk/cluster",
    memory_mb=4800,
)
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY, v int, pad text)")
db.execute("INSERT INTO a.t SELECT g, g, md5(g::text) FROM generate_series(1, 80000) g")
for n, query in enumerate(QUERIES):
    db.execute(f"CREATE MATERIALIZED VIEW v{n} AS {query}")
problems = []


def change_and_compare(sql):
    db.execute(sql)
    db.execute(
        f"SET statement_timeout = '90s'; SET freshet.min_frontier = '{db.info.parameter_status('freshet.last_commit')}'"
    )
    for n, query in enumerate(QUERIES):
        got, wanted = attempt(db, f"SELECT * FROM v{n}"), [(80000,)] if "EXISTS" in query else attempt(db, query)
        if isinstance(got, str) or sorted(got) != sorted(wanted):
            problems.append(f"v{n} gives {got}, and its query {wanted}")


def count(text):
    return sum(log.read_text(errors="replace").count(text) for log in (cluster.dir / "logs").glob("*.log"))


for cut in range(int(os.environ.get("POWER_CUTS", 4))):
    change_and_compare("UPDATE a.t SET v = v + 1 WHERE id = 1")
    for _ in range(16):
        db.execute("UPDATE a.t SET v = v + 1 WHERE id = 2")
        time.sleep(0.5)
    disk.cut(torn=True)
    cluster.up()
    db = cluster.connect()
    change_and_compare("UPDATE a.t SET v = v + 1 WHERE id = 1")
    change_and_compare("UPDATE a.t SET v = v + 1, pad = md5(pad)")
    print(
        time.strftime("%T"),
        f"cut {cut + 1}: {disk.holes} holes, {count('damaged')} reports of damage, {count('The node ended')} nodes ended",
        flush=True,
    )
    if problems:
        break
verdict(
    not problems and not count("The node ended"),
    problems or f"the views are right; nodes that stopped: {cluster.logs_with('The node ended')}",
)
