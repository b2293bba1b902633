"""After a standby is promoted, the hold fails every write of the application to a published table, for good.

Promise: P231, "The hold fails no application's commit", P70, and P226, a promotion needs "no statement".
Steps: on PostgreSQL 17, a source with a primary and a standby. INSTALL HOLD. The primary is shut down, and the standby promoted. The application inserts a row.
Expected: the row is stored, and reaches the view. Got: XX000, 'bad magic number in sequence "armed"', for each INSERT, UPDATE and DELETE.
Cause: Hold.install makes the sequence UNLOGGED, and each trigger's condition reads it. A standby keeps the replayed init fork of such a
sequence in its buffers until a restart point, while a promotion copies that fork from the disk, as zeros. That is a fault of PostgreSQL's, which 17.10 has
and 18.6 has not, but only the hold puts it in the way of every write.
"""

import os

from harness import PORT, Cluster, Postgres, attempt, follow, until, verdict

os.environ["FRESHET_PG_BIN"] = os.environ["FRESHET_PG17_BIN"]
primary = Postgres()
app = primary.connect()
app.execute("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1); CREATE PUBLICATION p FOR ALL TABLES")
standby = Postgres("standby", PORT + 1001, copy_of=primary)
db = Cluster("--sources", "s", "--workers", "1", memory_mb=4000).connect()
follow(db, "a", primary, standby)
db.execute("CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM a.t")
if not os.environ.get("BUG_CONTROL"):
    db.execute("ALTER SOURCE a INSTALL HOLD")
app.execute("INSERT INTO t VALUES (2)")
assert until(lambda: attempt(db, "TABLE v") == [(2,)], 60), "the view never came"
primary.stop()
standby.tool("pg_ctl", "-D", standby.dir, "-w", "promote")
app = standby.connect()
first = attempt(app, "INSERT INTO t VALUES (3)")
until(lambda: attempt(db, "TABLE v") == [(3,)], 15)
later = attempt(app, "INSERT INTO t VALUES (4)")
verdict(
    not first and not later,
    f"an insert after the promotion gave {first or 'no error'}, and a later one {later or 'none'}",
)
