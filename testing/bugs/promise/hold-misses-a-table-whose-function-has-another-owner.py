"""If a hold's trigger function is given to a third role, that table's commits are no longer held.

Promise: docs/guides/postgres.md, "The hold", by which commits wait between the two readings. No answer depends on that.
Steps: install the hold, and run ALTER FUNCTION ... OWNER on a table's trigger function. Arm the hold, and write to the table.
Expected: the commit locks the gate. Got: it doesn't, so views over several busy sources can fall behind.
Cause: the function runs as its owner, who may not name the gate.
"""

from harness import Cluster, Postgres, follow, verdict


def write_locks_the_gate():
    up.execute("SELECT setval(oid, 1, true) FROM pg_class WHERE relname = 'armed'")
    with up.transaction():
        up.execute("INSERT INTO t DEFAULT VALUES; SET CONSTRAINTS ALL IMMEDIATE")
        return up.execute("""SELECT EXISTS (SELECT FROM pg_locks JOIN pg_class ON oid = relation
            WHERE pid = pg_backend_pid() AND relname = 'gate')""").fetchone()[0]


pg = Postgres()
up = pg.connect()
up.execute("CREATE ROLE app; CREATE TABLE t (id serial PRIMARY KEY); CREATE PUBLICATION p FOR TABLE t")
cluster = Cluster("--sources", "", "--workers", "1", memory_mb=4000)
db = cluster.connect()
follow(db, "s", pg)
db.execute(f"ALTER SOURCE s INSTALL HOLD USING '{pg.url}'")
cluster.down()
assert write_locks_the_gate(), "the hold never worked"
(function,) = up.execute("SELECT tgfoid::regprocedure::text FROM pg_trigger").fetchone()
up.execute(f"ALTER FUNCTION {function} OWNER TO app")
held = write_locks_the_gate()
verdict(held, f"the write locked the gate: {held}")
