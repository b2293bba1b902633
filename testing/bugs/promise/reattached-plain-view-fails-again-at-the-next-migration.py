"""A plain view that REATTACH has mended fails again at the next DDL in PostgreSQL, even if that is of another table.

Promise: P212, views fail "until REATTACH"; P69, "Migrations need no step in Freshet".
Steps: take a backup. PostgreSQL renames a column and adds another of its name, and recycles its log. Restore, and REATTACH, which mends the
plain view. PostgreSQL then makes a table.
Expected: the view goes on. Got: 55000, "since a restore or an upgrade, it can't be told ...". So it is for a function.
Cause: the source keeps its lost identities, and gives them with every later change of its tables. A reattached plain view still has the old
ones, so Catalog.setTables marks it as lost again.
Control: no table is made.
"""

import os

from harness import PORT, SCRATCH, Cluster, Postgres, Restored, attempt, follow, until, verdict

server = Postgres(settings=["min_wal_size=32MB", "max_wal_size=32MB"])
app = server.connect()
app.execute("CREATE TYPE e AS ENUM ('x', 'y'); CREATE TABLE t (id int PRIMARY KEY, a int, s e)")
app.execute("INSERT INTO t VALUES (1, 10, 'x'); CREATE PUBLICATION p FOR ALL TABLES")
old = Cluster("--sources", "s", "--workers", "1", memory_mb=4000)
db = old.connect()
follow(db, "a", server)
db.execute("CREATE VIEW v AS SELECT id FROM a.t WHERE a = 10")
assert attempt(db, "TABLE v") == [(1,)], "the view never came"
old.freshet("backup", "--to", str(SCRATCH / "backup"))
old.down()
app.execute("ALTER TABLE t RENAME a TO b; ALTER TABLE t ADD a int DEFAULT 10")
app.execute("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots")
for _ in range(4):
    app.execute("SELECT pg_logical_emit_message(true, 'filler', ''); SELECT pg_switch_wal()")
    app.execute("CHECKPOINT")
db = Restored("--from", str(SCRATCH / "backup"), name="new", port=PORT + 100, memory_mb=4000).connect()
db.execute("SET statement_timeout = '30s'; TABLE a.t")
assert "can't be told" in attempt(db, "TABLE v"), "the restore left no doubt"
db.execute("ALTER SOURCE a REATTACH")
assert until(lambda: attempt(db, "TABLE v") == [(1,)], 15), "REATTACH did not mend it"
if not os.environ.get("BUG_CONTROL"):
    app.execute("CREATE TABLE other (id int PRIMARY KEY)")
    assert until(lambda: attempt(db, "TABLE a.other") == [], 60), "the table never came"
answer = attempt(db, "TABLE v")
verdict(answer == [(1,)], f"the view gives {answer}")
