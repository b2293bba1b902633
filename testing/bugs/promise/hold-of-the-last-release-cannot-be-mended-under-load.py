"""After an upgrade from 0.4.0, INSTALL HOLD fails while any table that has the hold is in use, and the hold's sequence stays unlogged.

Promise: P231, installing the hold "locks one table at a time"; P232, whose remedy for a new table is to run INSTALL HOLD again.
Steps: 0.4.0 installs the hold. Upgrade. A job has a long transaction on the old table. Add a table that nobody uses, and run INSTALL HOLD.
Expected: the new table gets its trigger. Got: an error after a long wait, and no trigger.
Cause: Hold.addTriggers first runs ALTER SEQUENCE SET LOGGED. Each writer of any table locks that sequence until it commits, so this needs all
tables to be idle at once, and each try holds all their writers up. Until it succeeds, a promotion on PostgreSQL 17 still fails every write.
0.4.0 doesn't have the bug.
Control: there is no upgrade.
"""

import os
import time

from harness import Cluster, Postgres, attempt, follow, release, until, verdict

server = Postgres()
app, job = server.connect(), server.connect()
app.execute("CREATE TABLE busy (id int PRIMARY KEY); CREATE PUBLICATION p FOR ALL TABLES")
cluster = Cluster("--sources", "s", "--workers", "1", memory_mb=4000, launcher=release("c3e0c946"))
db = cluster.connect()
follow(db, "a", server)
db.execute("ALTER SOURCE a INSTALL HOLD")
assert until(lambda: attempt(db, "TABLE a.busy") == [], 60), "the table never came"
if not os.environ.get("BUG_CONTROL"):
    cluster.upgrade()
    db = cluster.connect()
job.execute("BEGIN; INSERT INTO busy VALUES (1)")
app.execute("CREATE TABLE added (id int PRIMARY KEY)")
began = time.monotonic()
answer = attempt(db, "ALTER SOURCE a INSTALL HOLD")
triggers = app.execute("SELECT count(*) FROM pg_trigger WHERE tgrelid = 'added'::regclass").fetchone()[0]
verdict(
    triggers == 1,
    f"after {time.monotonic() - began:.0f} s it gave {answer or 'success'}, and the new table has {triggers} triggers",
)
