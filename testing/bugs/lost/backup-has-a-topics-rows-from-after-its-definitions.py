"""A backup has the catalog of its start, and a Kafka source's rows of a later time. Rows that expire into a rollup made in between are in neither.

Promise: P317 and P321: "each row that has expired since a rollup was made counts in it exactly once, through any fault, backup or restore".
docs/operations/backups.md: "A backup holds all definitions ... and the tables of Kafka sources".
Steps: four built-in sources, and a Kafka table whose records retention has removed. While a backup reads the built-in sources, the table
gets a rollup and then an expiry, as docs/guides/expiry.md says. The command is paused meanwhile, which stands for bigger sources. Restore.
The control is a backup that had ended before those statements.
Expected: the 100 rows are in the table or in its rollup, or the backup fails.
Got: the backup succeeds. The restored table has no rule and no rollup, and has lost the 60 rows that expired. Nothing says so.
Cause (read): Backup.write takes the manifest first. SavedLogs.save takes the image when SideBySide gives it a turn, which with four or more
built-in sources is only once one of them has been read. Nothing checks that the source's definitions are still the manifest's.
"""

import json
import signal
import subprocess
import time

from brokers import Brokers, Producer
from harness import PORT, SCRATCH, Cluster, Restored, attempt, until, verdict

brokers = Brokers()
producer = Producer(brokers)
producer.ask("create", "pings", 1)
for number in range(100):
    producer.send("pings", None, json.dumps({"truck": 1, "at": "2020-01-01" if number < 60 else "2100-01-01"}))
cluster = Cluster("--sources", "a,b,c,d", "--workers", "2", memory_mb=5000)
db = cluster.connect(options="-c statement_timeout=120s")
for source in "abcd":
    db.execute(f"CREATE TABLE {source}.t (id int PRIMARY KEY)")
    db.execute(f"INSERT INTO {source}.t SELECT generate_series(1, 40000)")
db.execute(f"CREATE SOURCE gps FROM KAFKA (brokers '{brokers.plain}')")
db.execute("CREATE TABLE gps.pings (truck int, at date) WITH (topic = 'pings')")


def rows_in(db):
    (live,) = db.execute("SELECT count(*) FROM gps.pings").fetchone()
    past = attempt(db, "SELECT coalesce(sum(n), 0) FROM gps.past")
    return live, None if isinstance(past, str) else int(past[0][0])


assert rows_in(db) == (100, None)
producer.ask("trim", "pings", 0)
cluster.freshet("backup", "--to", str(SCRATCH / "control"))
backup = subprocess.Popen(
    [cluster.launcher, "backup", "--dir", cluster.dir, "--to", SCRATCH / "during"], env=cluster.env
)
while backup.poll() is None and not list((SCRATCH / "during").glob("a.rows*")):
    time.sleep(0.001)
backup.send_signal(signal.SIGSTOP)
db.execute("CREATE TABLE gps.past ON EXPIRY AS SELECT truck, count(*) AS n FROM gps.pings GROUP BY 1")
db.execute("ALTER TABLE gps.pings SET (expire_by = at, expire_after = '2 days')")
assert until(lambda: rows_in(db) == (40, 60), 40), "nothing expired"
backup.send_signal(signal.SIGCONT)
if backup.wait():
    verdict(True, "the backup failed")
cluster.down()


def restored_rows(name):
    restored = Restored("--from", str(SCRATCH / name), name=f"of-{name}", port=PORT + 200, memory_mb=5000)
    rows = rows_in(restored.connect(options="-c statement_timeout=60s"))
    restored.down()
    return rows


assert restored_rows("control") == (100, None), "the control failed"
live, past = restored_rows("during")
verdict(live + (past or 0) == 100, f"of 100 rows, the restored table has {live}, and its rollup {past}")
