"""RESYNC of the very same database passes a view and a grant to another table, and a view to another column, that has taken the name.

Promise: P223, a view follows tables and columns through renamings; P76, "A grant never passes to a new object of the same name"; P69. The manual
lets them go by names only after a restore, and in another database.
Steps: while Freshet is down, a migration renames a table and makes another of its name, and swaps two columns' names. The server loses the slot
and its log, and restarts, so the source asks for RESYNC.
Expected: the views keep their table and column, or fail with 55000, and ana can't read the new table. Got: all three pass on, in silence.
Cause: after a RESYNC the snapshot always uses Schema.byName, though the database and its oids are the same, and doubts nothing.
Control: the server doesn't restart, so the source takes its new snapshot by itself.
"""

import os

from harness import Cluster, Postgres, attempt, follow, until, verdict

server = Postgres(settings=["min_wal_size=32MB", "max_wal_size=32MB"])
app = server.connect()
app.execute("CREATE TABLE t (word text PRIMARY KEY); CREATE TABLE prices (id int PRIMARY KEY, net int, gross int)")
app.execute("CREATE PUBLICATION p FOR ALL TABLES")
cluster = Cluster("--sources", "s", "--workers", "1", memory_mb=4000)
db = cluster.connect()
follow(db, "a", server)
db.execute("CREATE MATERIALIZED VIEW v AS TABLE a.t; CREATE MATERIALIZED VIEW w AS SELECT net FROM a.prices")
db.execute("CREATE USER ana PASSWORD 'secret'; GRANT SELECT ON a.t TO ana")
db.execute("TABLE v")
app.execute("INSERT INTO t VALUES ('open'); INSERT INTO prices VALUES (1, 100, 120)")
assert until(lambda: attempt(db, "TABLE w") == [(100,)], 60), "the view never came"
cluster.down()
app.execute("ALTER TABLE t RENAME TO earlier; CREATE TABLE t (word text PRIMARY KEY); INSERT INTO t VALUES ('secret')")
app.execute(
    "ALTER TABLE prices RENAME net TO x; ALTER TABLE prices RENAME gross TO net; ALTER TABLE prices RENAME x TO gross"
)
app.execute("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots")
for _ in range(4):
    app.execute("SELECT pg_logical_emit_message(true, 'filler', ''); SELECT pg_switch_wal()")
    app.execute("CHECKPOINT")
if not os.environ.get("BUG_CONTROL"):
    server.stop()
    server.start()
cluster.up()
db = cluster.connect()
if not os.environ.get("BUG_CONTROL"):
    assert until(lambda: "RESYNC" in str(attempt(db, "SELECT waiting_for FROM freshet.sources")), 90), (
        "it never stopped"
    )
    db.execute("ALTER SOURCE a RESYNC")
assert until(lambda: attempt(db, "TABLE a.earlier") == [("open",)], 90), "the snapshot never came"
now = server.connect().execute("SELECT pg_current_wal_lsn() - '0/0'").fetchone()[0]
db.execute(f"SET freshet.min_frontier = 'a:{now}'")
v, w, read = attempt(db, "TABLE v"), attempt(db, "TABLE w"), attempt(cluster.connect(1, "ana", "secret"), "TABLE a.t")
verdict(v != [("secret",)] and w != [(120,)] and "42501" in read, f"the views have {v} and {w}, and ana gets {read}")
