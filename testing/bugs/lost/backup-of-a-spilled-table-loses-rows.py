"""A slow backup silently lacks rows of its moment, if their table had spilled just once.

Promise: docs/operations/backups.md, "Backups": "The backup holds the catalog and every table at one real moment".
Steps, with default settings: load 44 MB into a table. Start a backup, and hold it up as a slow disk would. Meanwhile delete half of the rows, and
add 480 MB of new ones. Let the backup end, and restore it as a new cluster.
Expected: the 11,000 rows that the table had when the backup began, or a backup that fails.
Got: the backup succeeds, and the restored table lacks thousands of them. The cause is that of snapshot-of-a-spilled-table-loses-rows.py.
"""

import os
import signal
import subprocess
import time

from harness import SCRATCH, Cluster, verdict

ROWS = 11_000
cluster = Cluster("--sources", "a", "--workers", "2")
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY, pad text)")
for start in range(0, ROWS, 100):
    with db.cursor().copy("COPY a.t FROM STDIN") as copy:
        copy.write("".join(f"{i}\t{os.urandom(2000).hex()}\n" for i in range(start, start + 100)))
time.sleep(2)

to = SCRATCH / "backup"
backup = subprocess.Popen([cluster.launcher, "backup", "--dir", cluster.dir, "--to", to], stdout=subprocess.DEVNULL)
while not any(file.stat().st_size > 200_000 for file in to.glob("a.rows*")):
    assert backup.poll() is None, "the backup ended before it could be held up"
    time.sleep(0.005)
backup.send_signal(signal.SIGSTOP)
try:
    db.execute("DELETE FROM a.t WHERE id % 2 = 0")
    for start in range(ROWS, ROWS + 120_000, 100):
        db.execute(f"INSERT INTO a.t SELECT g, repeat('x', 4000) FROM generate_series({start}, {start + 99}) g")
    time.sleep(5)
finally:
    backup.send_signal(signal.SIGCONT)
if backup.wait():
    verdict(True, "the backup failed, and said so")

cluster.down()
cluster.dir = SCRATCH / "restored"
cluster.freshet("restore", "--from", str(to), "--new-history", "--port", str(cluster.port))
count = cluster.connect().execute("SELECT count(*) FROM a.t").fetchone()[0]
verdict(count == ROWS, f"the table had {ROWS} rows at the backup's moment, and the restored one has {count}")
