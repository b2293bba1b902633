"""A prepared statement with an untyped parameter fails for the rest of its session once the column that it compares is widened in PostgreSQL.

Promise (P71, P69; docs/guides/transactions.md has node-postgres's named statements): the same statement goes on in PostgreSQL, since its result's types are unchanged.
Steps: `SELECT name FROM t WHERE id = $1` is prepared with no parameter types, on both. PostgreSQL runs ALTER TABLE t ALTER id TYPE bigint.
Expected: the row, on both. Got: 0A000 "cached plan must not change result type" from Freshet at every execution, though the result is still one text column.
Cause: the parameters' types were inferred again at each planning. PostgreSQL keeps those of the Parse.
Control: CONTROL=1 declares the parameter as integer.
"""

import os

from harness import Cluster, Postgres, follow, verdict, wal_position

pg = Postgres()
up = pg.connect()
up.execute(
    "CREATE SCHEMA s; CREATE TABLE s.t (id int PRIMARY KEY, name text); INSERT INTO s.t VALUES (1, 'a'); CREATE PUBLICATION p FOR TABLE s.t"
)
db = Cluster("--sources", "", "--workers", "1", memory_mb=4000).connect()
follow(db, "s", pg)
db.execute("TABLE s.t")


def run(connection):
    result = connection.pgconn.exec_prepared(b"q", [b"1"])
    return result.error_message.decode().strip() or result.get_value(0, 0)


for each in up, db:
    each.pgconn.prepare(b"q", b"SELECT name FROM s.t WHERE id = $1", [23] if os.environ.get("CONTROL") else None)
    assert run(each) == b"a"
up.execute("ALTER TABLE s.t ALTER id TYPE bigint")
position = wal_position(up)
db.execute(f"SET freshet.min_frontier = 's:{position}'")
db.execute("TABLE s.t")
got = [run(db) for _ in range(3)]
verdict(got == [run(up)] * 3, f"PostgreSQL gave {run(up)}, and Freshet {got}")
