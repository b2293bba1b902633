"""A parameter whose type is inferred in COALESCE or CASE beside a collated column has that collation wherever else it is used.

Promise: P71, P73.
Steps: in an en-US database, prepare `SELECT coalesce($2, c), $2 < 'Z', upper($2)`, where c is COLLATE "C". Run it, widen another column, and run it again.
Expected: true and 'Ä' for 'ä', both times. Got: false and 'ä', both times.
Release 0.2.0 has the first wrong answer too, and refuses the second with 0A000.
Cause, by its behaviour: the inferred type carries the column's collation, and Shape.declarationFor keeps it.
Control: CONTROL=1 declares $2 as text. LAUNCHER names another build to run.
"""

import os

from harness import Cluster, Postgres, follow, verdict, wal_position

pg = Postgres(initdb=("-E", "UTF8", "--locale=C", "--locale-provider=icu", "--icu-locale=en-US"))
up = pg.connect()
up.execute("""CREATE SCHEMA s; CREATE TABLE s.t (id int PRIMARY KEY, n int, c text COLLATE "C");
    INSERT INTO s.t VALUES (1, 1, 'B'); CREATE PUBLICATION p FOR TABLE s.t""")
db = Cluster(
    "--sources", "", "--workers", "1", memory_mb=4000, launcher=os.environ.get("LAUNCHER", "./freshet")
).connect()
follow(db, "s", pg)
db.execute("TABLE s.t")
for each in up, db:
    text = b"SELECT coalesce($2, c), $2 < 'Z', upper($2) FROM s.t WHERE n < $1"
    assert not each.pgconn.prepare(b"q", text, [0, 25] if os.environ.get("CONTROL") else None).error_message


def run(connection):
    result = connection.pgconn.exec_prepared(b"q", [b"9", "ä".encode()])
    return result.error_field(ord("C")) or [result.get_value(0, i).decode() for i in (1, 2)]


before = run(db)
up.execute("ALTER TABLE s.t ALTER n TYPE bigint; UPDATE s.t SET n = 2")
position = wal_position(up)
db.execute(f"SET freshet.min_frontier = 's:{position}'")
db.execute("TABLE s.t")
verdict(before == run(db) == run(up), f"Freshet gives {before} and then {run(db)}, and PostgreSQL {run(up)}")
