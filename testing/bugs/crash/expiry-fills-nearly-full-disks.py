"""Shortening a table's expiry to make room on nearly full disks fills them, and stops the source's voters.

Promises: P86, while a source's disks are nearly full, big deletes get 53100 and reads still work; P55.
Steps (as root): each voter's folder is on tmpfs, with a reserve of 64 MB to be quick. A table has 200 MB. The disks are then left with
  a little under the reserve. The control is a DELETE of all rows, which is refused. Then the table gets a rule that all its rows are past.
Expected: the rows go as fast as there is room, or wait. No voter ends.
Got: voters stop with status 70 (No space left on device).
Cause (read): `ExpiryCommits.advance` never asks `Capacity`, and logs each old row at full speed.
"""

import shutil
import subprocess
import time

import harness
from harness import Cluster, attempt, until, verdict

cluster = Cluster("--sources", "s", "--workers", "2", "--set", "consensus.disk_reserve_bytes=64MB", memory_mb=4000)
cluster.down()
folders = sorted(cluster.dir.glob("s-?"))
for folder in folders:
    kept = folder.rename(folder.with_name("kept"))
    folder.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1500m", "tmpfs", folder], check=True)
    harness._cleanups.insert(1, lambda folder=folder: subprocess.run(["umount", "-l", folder]))
    shutil.copytree(kept, folder, dirs_exist_ok=True)
    shutil.rmtree(kept)
cluster.up()

db = cluster.connect()
db.execute("CREATE TABLE s.t (id int PRIMARY KEY, at timestamptz, note text)")
for first in range(0, 100_000, 5_000):
    rows = f"SELECT i, '2020-01-01', repeat(md5(i::text), 64) FROM generate_series({first}, {first + 4_999}) i"
    assert until(lambda rows=rows: attempt(db, f"INSERT INTO s.t {rows} ON CONFLICT DO NOTHING") == [], 60)
time.sleep(15)
for folder in folders:
    size = shutil.disk_usage(folder).used + (60 << 20)
    subprocess.run(["mount", "-o", f"remount,size={size}", folder], check=True)
time.sleep(4)
refusal = attempt(db, "DELETE FROM s.t WHERE at < now()")
time.sleep(4)
assert refusal[:5] == "53100" and not cluster.logs_with("The node ended"), f"the control failed: {refusal}"

db.execute("ALTER TABLE s.t SET (expire_by = at, expire_after = '1 day')")
db.execute("SET statement_timeout = '5s'")
COUNT = "SELECT count(*) FROM s.t"
until(lambda: cluster.logs_with("The node ended") or attempt(db, COUNT) == [(0,)], 40)
time.sleep(10)
ends = {log.stem: log.read_text().count("ended with status 70") for log in sorted(cluster.dir.glob("logs/s-?.log"))}
full = cluster.logs_with("No space left")
verdict(
    not any(ends.values()), f"times that each voter stopped: {ends}; out of space: {full}; rows: {attempt(db, COUNT)}"
)
