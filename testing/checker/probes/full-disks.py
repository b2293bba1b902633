"""P86: while the voters' disks really are nearly full, writes get 53100, and reads, drops and small deletes work.

Each voter gets a file system of 700 MB, which needs root. Another file fills it until 100 MB are free.
"""

import os
import shutil
import subprocess
from pathlib import Path

import harness
from harness import Cluster, attempt, until, verdict

cluster = Cluster("--sources", "a", "--workers", "2")
folders = [Path(voter["dir"]) for voter in cluster.nodes(role="source")]
cluster.down()
for folder in folders:
    moved = folder.rename(f"{folder}.moved")
    folder.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=700m", "tmpfs", folder], check=True)
    harness._cleanups.insert(1, lambda folder=folder: subprocess.run(["umount", "-l", folder]))
    subprocess.run(["cp", "-a", f"{moved}/.", folder], check=True)
cluster.up()
db = cluster.connect()
for table, rows in ("t", 10_000), ("small", 100), ("large", 150_000):
    db.execute(f"CREATE TABLE a.{table} (id int PRIMARY KEY, body text)")
    with db.cursor().copy(f"COPY a.{table} FROM STDIN") as stream:
        for key in range(1, rows + 1):
            stream.write_row((key, os.urandom(500).hex()))
db.execute("CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM a.t")
db.execute("SELECT * FROM v")
broken = []


def check(sql, expected):
    answer = attempt(db, sql)
    holds = answer[:5] == expected if isinstance(expected, str) else answer == expected
    print(sql, "ok" if holds else "BROKEN", answer)
    if not holds:
        broken.append(f"{sql}: {answer}")


for folder in folders:
    with (folder / "ballast").open("wb") as ballast:
        os.posix_fallocate(ballast.fileno(), 0, shutil.disk_usage(folder).free - (100 << 20))
assert until(lambda: attempt(db, "UPDATE a.t SET body = body || 'y' WHERE id = 1"), 30), "no write was refused"
pids = [node["pid"] for node in cluster.nodes()]

check("INSERT INTO a.t VALUES (0, '')", "53100")
check("UPDATE a.t SET body = '' WHERE id = 2", "53100")
check("DELETE FROM a.t WHERE id = 1; INSERT INTO a.t VALUES (0, '')", "53100")
check("SELECT count(*) FROM a.t", [(10_000,)])
check("DELETE FROM a.t WHERE id <= 2048", [])
check("DROP TABLE a.small", [])
check("DROP TABLE a.large", [])
check("SELECT count(*) FROM a.t, v", [(7952,)])
check("SELECT v.count FROM a.t, v LIMIT 1", [(7952,)])
if pids != [node["pid"] for node in cluster.nodes()]:
    broken.append(f"these stopped: {cluster.logs_with('Stopping')}")

cluster.kill(cluster.nodes(role="source", leader=True)[0])
cluster.up()
until(lambda: attempt(db, "SELECT 1 FROM a.t LIMIT 1") == [(1,)], 60)
check("DELETE FROM a.t WHERE id = 3000", [])
for folder in folders:
    (folder / "ballast").unlink()
until(lambda: not attempt(db, "INSERT INTO a.t VALUES (0, '')"), 30)
check("SELECT count(*), min(id), min(v.count) FROM a.t, v", [(7952, 0, 7952)])
verdict(not broken, broken or "every probe passed")
