"""A prepared statement with a text parameter still fails for good after another column is widened, unless the database's collation is C.

Promise (P71, P69): the same statement goes on in PostgreSQL, since its result's types are unchanged. 4c0ce1f3 and 395872b6 fix this for enums and for C databases only.
Steps: the database is en-US, as most are. `SELECT name FROM t WHERE id > $1 AND name = $2` is prepared with no parameter types, on both, and likewise with a jsonb and a citext parameter. PostgreSQL widens id to bigint.
Expected: the row, on both. Got: 0A000 "cached plan must not change result type" from Freshet at every execution.
Cause: Shape.isDeclarable wants SqlType.ofOid(oid) to equal the parameter's type, which then has the column's collation (jsonb and citext: the database's). So the statement is not planned again with its first types.
Control: CONTROL=1 makes the database C. LAUNCHER names another build to run.
"""

import os

from harness import Cluster, Postgres, follow, verdict, wal_position

icu = () if os.environ.get("CONTROL") else ("--locale-provider=icu", "--icu-locale=en-US")
pg = Postgres(initdb=("-E", "UTF8", "--locale=C", *icu))
up = pg.connect()
up.execute("""CREATE EXTENSION citext; CREATE SCHEMA s; CREATE TABLE s.t (id int PRIMARY KEY, name text, doc jsonb, mail citext);
    INSERT INTO s.t VALUES (1, '1', '1', '1'); CREATE PUBLICATION p FOR TABLE s.t""")
db = Cluster(
    "--sources", "", "--workers", "1", memory_mb=4000, launcher=os.environ.get("LAUNCHER", "./freshet")
).connect()
follow(db, "s", pg)
db.execute("TABLE s.t")
COLUMNS = b"name", b"doc", b"mail"


def run(connection):
    results = {name: connection.pgconn.exec_prepared(name, [b"0", b"1"]) for name in COLUMNS}
    return {name: result.error_field(ord("C")) or result.ntuples for name, result in results.items()}


for each in up, db:
    for name in COLUMNS:
        each.pgconn.prepare(name, b"SELECT name FROM s.t WHERE id > $1 AND %s = $2" % name)
assert run(db) == run(up)
up.execute("ALTER TABLE s.t ALTER id TYPE bigint")
position = wal_position(up)
db.execute(f"SET freshet.min_frontier = 's:{position}'")
db.execute("TABLE s.t")
run(db)
verdict(run(db) == run(up), f"Freshet gives {run(db)}, and PostgreSQL {run(up)}")
