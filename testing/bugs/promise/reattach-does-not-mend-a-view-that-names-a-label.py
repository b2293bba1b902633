"""REATTACH succeeds, and leaves a materialized view that names an enum's label failed.

Promise: P212: where Freshet can't be sure, views "fail with 55000, until REATTACH". The manual says so of "an enum with a renamed label".
Steps: a view has `WHERE s = 'x'`. Take a backup. PostgreSQL renames another label of that enum, and recycles its log. Restore, and REATTACH.
Expected: the view has its row. Got: 55000, "it can't be told whether pg_type.e has the table, columns and labels that it read".
Cause: Replanner.reattach mends only references whose schema is the source's, and a label's is `pg_type`.
A view that only uses the column's text fails likewise.
Control: a column is renamed, in place of the label.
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
db.execute("CREATE MATERIALIZED VIEW v AS SELECT id FROM a.t WHERE a = 10 AND s = 'x'")
assert attempt(db, "TABLE v") == [(1,)], "the view never came"
old.freshet("backup", "--to", str(SCRATCH / "backup"))
old.down()
app.execute(
    "ALTER TABLE t RENAME a TO b; ALTER TABLE t ADD a int DEFAULT 10"
    if os.environ.get("BUG_CONTROL")
    else "ALTER TYPE e RENAME VALUE 'y' TO 'z'"
)
app.execute("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots")
for _ in range(4):
    app.execute("SELECT pg_logical_emit_message(true, 'filler', ''); SELECT pg_switch_wal()")
    app.execute("CHECKPOINT")
db = Restored("--from", str(SCRATCH / "backup"), name="new", port=PORT + 100, memory_mb=4000).connect()
db.execute("SET statement_timeout = '30s'; TABLE a.t")
assert "can't be told" in attempt(db, "TABLE v"), "the restore left no doubt"
db.execute("ALTER SOURCE a REATTACH")
mended = until(lambda: attempt(db, "TABLE v") == [(1,)], 15)
verdict(mended, f"after REATTACH the view gives {attempt(db, 'TABLE v')}")
