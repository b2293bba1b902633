"""A prepared statement whose parameter was declared as an enum, and that compares it with no column, answers by the labels of its Parse.

Promise: P71, P69. The journal of 4c0ce1f3 admits a 22P02 for a new label, but not wrong answers, and neither is among the known issues.
Steps: three statements are prepared with $1 declared as the enum, on both. PostgreSQL adds a label, and then swaps two names.
Expected: the same answers. Got: enum_range($1) lacks the new label, `$1 < $2` gives the opposite of PostgreSQL's answer after the swap, and `state::text = $1::text` refuses the new label with 22P02.
Cause: Preparer.current declares the enum again only if planning fails.
Control: CONTROL=1 prepares the statements after the changes. LAUNCHER names another build to run.
"""

import os

from harness import Cluster, Postgres, follow, verdict, wal_position

pg = Postgres()
up = pg.connect()
up.execute("""CREATE SCHEMA s; CREATE TYPE state AS ENUM ('new', 'sent'); CREATE TABLE s.t (id int PRIMARY KEY, state state);
    CREATE PUBLICATION p FOR TABLE s.t""")
db = Cluster(
    "--sources", "", "--workers", "1", memory_mb=4000, launcher=os.environ.get("LAUNCHER", "./freshet")
).connect()
follow(db, "s", pg)
db.execute("TABLE s.t")
STATEMENTS = {
    b"range": (b"SELECT enum_range($1)::text", [None]),
    b"order": (b"SELECT $1 < $2", [b"new", b"sent"]),
    b"text": (b"SELECT count(*) FROM s.t WHERE state::text = $1::text", [b"paid"]),
}


def prepare():
    for each in up, db:
        oid = each.execute("SELECT oid FROM pg_type WHERE typname = 'state'").fetchone()[0]
        for name, (text, values) in STATEMENTS.items():
            assert not each.pgconn.prepare(name, text, [oid] * len(values)).error_message


def run(connection):
    results = [connection.pgconn.exec_prepared(name, values) for name, (_, values) in STATEMENTS.items()]
    return [result.error_field(ord("C")) or result.get_value(0, 0) for result in results]


if not os.environ.get("CONTROL"):
    prepare()
up.execute("ALTER TYPE state ADD VALUE 'paid'")
up.execute("""ALTER TYPE state RENAME VALUE 'new' TO 'x'; ALTER TYPE state RENAME VALUE 'sent' TO 'new';
    ALTER TYPE state RENAME VALUE 'x' TO 'sent'; INSERT INTO s.t VALUES (1, 'paid')""")
position = wal_position(up)
db.execute(f"SET freshet.min_frontier = 's:{position}'")
db.execute("TABLE s.t")
if os.environ.get("CONTROL"):
    prepare()
verdict(run(db) == run(up), f"Freshet gives {run(db)}, and PostgreSQL {run(up)}")
