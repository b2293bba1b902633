"""After a move by dump and a RESYNC, a role reads a table that it was never granted, and a view shows that table with no error.

Promise: P76, "A grant never passes to a new object of the same name"; P212; docs/operations/backups.md, in a database that was loaded from a dump
"all grants lapse", which postgres-failover.md says of RESYNC too.
Steps: follow a database that was once loaded from a dump, as after any earlier move. While Freshet is down, two tables swap their names, and the
database is moved by dump to a new server. ALTER SOURCE ... SET, and RESYNC.
Expected: ana has no grant, and the view fails with 55000, until REATTACH. Got: both give the secret table's rows.
Cause: Schema.elsewhere takes a table with its name and its oid for the same one, as after pg_upgrade. But a dump makes its tables in the order of their
names, so any two loads into new servers give the same name the same oid, whichever table had it. Lookalikes is not even asked then.
0.4.0 went by names in any case.
Control: the new server has used up an oid before the load.
"""

import os
import subprocess

from harness import PORT, Cluster, Postgres, attempt, follow, until, verdict, wal_position


def load(dumped, server):
    programs = os.environ["FRESHET_PG_BIN"]
    dump = subprocess.run([f"{programs}/pg_dump", dumped.url], check=True, capture_output=True).stdout
    subprocess.run([f"{programs}/psql", "-Xq", server.url], input=dump, check=True, capture_output=True)
    dumped.stop()


first, second, third = Postgres("first"), Postgres("second", PORT + 1001), Postgres("third", PORT + 1002)
first.connect().execute("""
    CREATE TABLE open (word text PRIMARY KEY); CREATE TABLE secret (word text PRIMARY KEY); CREATE TABLE mark (n int PRIMARY KEY);
    INSERT INTO open VALUES ('open'); INSERT INTO secret VALUES ('secret'); CREATE PUBLICATION p FOR ALL TABLES""")
load(first, second)
cluster = Cluster("--sources", "s", "--workers", "1", memory_mb=4000)
db = cluster.connect()
follow(db, "a", second)
db.execute("CREATE MATERIALIZED VIEW v AS TABLE a.open")
db.execute("CREATE USER ana PASSWORD 'secret'; GRANT SELECT ON a.open TO ana")
assert until(lambda: attempt(db, "TABLE v") == [("open",)], 60), "the view never came"
cluster.down()

second.connect().execute(
    "ALTER TABLE open RENAME TO x; ALTER TABLE secret RENAME TO open; ALTER TABLE x RENAME TO secret"
)
app = third.connect()
if os.environ.get("BUG_CONTROL"):
    app.execute("CREATE ROLE somebody")
load(second, third)
for _ in range(3):
    app.execute("SELECT pg_logical_emit_message(true, 'filler', ''); SELECT pg_switch_wal()")
app.execute("INSERT INTO mark VALUES (1)")
cluster.up()
db = cluster.connect()
db.execute(f"ALTER SOURCE a SET (primary '{third.url}')")
db.execute("ALTER SOURCE a RESYNC")
assert until(lambda: attempt(db, "TABLE a.mark") == [(1,)], 90), "the snapshot never came"
now = wal_position(app)
db.execute(f"SET statement_timeout = '60s'; SET freshet.min_frontier = 'a:{now}'")
view, read = attempt(db, "TABLE v"), attempt(cluster.connect(1, "ana", "secret"), "TABLE a.open")
verdict([("secret",)] not in (view, read), f"the view gives {str(view)[:60]}, and ana gets {read}")
