"""A prepared statement that has a parameter of an enum type fails for good once the column that another parameter is compared with is widened.

Promise (P71, P69): the same statement goes on in PostgreSQL, since its result's types are unchanged.
Steps: `SELECT name FROM t WHERE id = $1 AND state = $2` is prepared with no parameter types, on both. PostgreSQL adds a label, widens id, and renames a label.
Expected: the rows, on both. Got: 0A000 "cached plan must not change result type" from Freshet at every execution. With $2 declared, 0A000 from the new label on.
Cause: the statement was planned with its first parameter types only if an OID described each of them in full, and a declared enum kept its labels.
"""

from harness import Cluster, Postgres, follow, verdict, wal_position

pg = Postgres()
up = pg.connect()
up.execute("""CREATE SCHEMA s; CREATE TYPE state AS ENUM ('new', 'sent'); CREATE TABLE s.t (id int PRIMARY KEY, name text, state state);
    INSERT INTO s.t VALUES (1, 'a', 'new'), (2, 'b', 'sent'); CREATE PUBLICATION p FOR TABLE s.t""")
db = Cluster("--sources", "", "--workers", "1", memory_mb=4000).connect()
follow(db, "s", pg)
db.execute("TABLE s.t")
STATEMENTS = {
    b"equal": b"SELECT name FROM s.t WHERE id > $1 AND state = $2 ORDER BY 1",
    b"after": b"SELECT name FROM s.t WHERE id > $1 AND state > $2 ORDER BY 1",
    b"among": b"SELECT name FROM s.t WHERE id > $1 AND state = ANY ($2) ORDER BY 1",
    b"typed": b"SELECT name FROM s.t WHERE id > $1 AND state >= $2 ORDER BY 1",
    b"alone": b"SELECT name FROM s.t WHERE $1::int = 0 AND state <= $2 ORDER BY 1",
}


def run(connection, name, label):
    result = connection.pgconn.exec_prepared(name, [b"0", b"{%s}" % label if name == b"among" else label])
    return result.error_field(ord("C")) or [result.get_value(row, 0) for row in range(result.ntuples)]


for each in up, db:
    oid = each.execute("SELECT oid FROM pg_type WHERE typname = 'state'").fetchone()[0]
    for name, text in STATEMENTS.items():
        each.pgconn.prepare(name, text, [0, oid] if name == b"typed" else None)
differ = []
for change in (
    "UPDATE s.t SET name = name",
    "ALTER TYPE state ADD VALUE 'paid' BEFORE 'sent'",
    "INSERT INTO s.t VALUES (3, 'c', 'paid')",
    "ALTER TABLE s.t ALTER id TYPE bigint",
    "ALTER TYPE state RENAME VALUE 'new' TO 'open'",
):
    up.execute(change)
    position = wal_position(up)
    db.execute(f"SET freshet.min_frontier = 's:{position}'")
    db.execute("TABLE s.t")
    for name in STATEMENTS:
        for label in b"new", b"open", b"paid", b"sent":
            if (got := run(db, name, label)) != (expected := run(up, name, label)):
                differ.append(f"after {change}, {name} of {label} gave {got} for {expected}")
print(*differ, sep="\n")
verdict(not differ, f"{len(differ)} answers differ from PostgreSQL's")
