"""COPY stores rows from two kinds of input that PostgreSQL refuses, and that the manual's table of differences doesn't list.

Promise: P83, COPY stores exactly the rows of its input, but for the differences that docs/guides/transactions.md lists.
  1. A lone CR inside the first line of a file whose lines end with LF. Expected: 22P04, as in PostgreSQL. Got: it ends a line, so one row becomes two.
  2. The DEFAULT marker in a column that has no default. Expected: 22P04. Got: null is stored.
With neither trigger, no stored row differed in 4,000 random inputs.
"""

import psycopg
from harness import Cluster, Postgres, verdict

up = Postgres().connect()
up.execute("CREATE SCHEMA a")
db = Cluster("--sources", "a", "--workers", "2").connect()


def load(side, statement, data):
    side.execute("TRUNCATE a.t")
    try:
        with side.cursor().copy(statement) as copy:
            copy.write(data)
    except psycopg.Error:
        return "refused"
    return side.execute("SELECT * FROM a.t ORDER BY 1").fetchall()


for side in (db, up):
    side.execute("CREATE TABLE a.t (id text PRIMARY KEY, name text)")
wrong = []
for statement, data in (
    ("COPY a.t FROM STDIN (FORMAT csv)", b"1,Ann\r2,Bob\n"),
    ("COPY a.t FROM STDIN (FORMAT csv, DEFAULT 'D')", b"1,Ann\n2,D\n"),
):
    got, expected = load(db, statement, data), load(up, statement, data)
    if got != expected:
        wrong.append(f"{data} stores {got}, and in PostgreSQL {expected}")
verdict(not wrong, "; ".join(wrong) or "each load is PostgreSQL's")
