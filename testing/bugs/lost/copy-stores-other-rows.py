"""Promise 6, and docs/guides/transactions.md, whose table of COPY's differences has none of these: a load that is reported as done
stores what PostgreSQL would.

  1. CSV with HEADER, whose header line is empty or only delimiters (a sheet whose columns have no titles).
     Expected: that line is the header, and both rows are stored. Got: the first row of data is taken for the header, and lost.
  2. ENCODING 'WIN1252' for a file that is really UTF-8, with a byte that Windows-1252 lacks (Á is C3 81).
     Expected: 22P05, which is how people find out. Got: U+FFFD is stored, and the byte is lost.
  3. CSV of one column whose last value is \\. (PostgreSQL 18 takes it as data). Expected: two rows, or a refusal. Got: one.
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
    ("COPY a.t FROM STDIN (FORMAT csv, HEADER)", b",\n1,Ann\n2,Bob\n"),
    ("COPY a.t FROM STDIN (FORMAT csv, ENCODING 'WIN1252')", "1,Álvaro\n".encode()),
    ("COPY a.t (id) FROM STDIN (FORMAT csv)", b"a\n\\.\n"),
):
    got, expected = load(db, statement, data), load(up, statement, data)
    if got not in (expected, "refused"):
        wrong.append(f"{data} stores {got}, and in PostgreSQL {expected}")
verdict(not wrong, "; ".join(wrong) or "each load is PostgreSQL's, or refused")
