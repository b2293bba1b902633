"""A followed value that Freshet can't hold makes views and joins silently lose its row, where they should fail.

Promise: P66, P10 and P71. docs/reference/postgres-sources.md: such a value "makes the views that read that column fail until it is mended".
Steps, with no fault: a published table has one ordinary-looking row with such a value. The views below read that column only in a filter or as a join's key.
  KIND=array (the default): '{{1,2},{3,4}}' in an int[] column. KIND=bytes: a Latin-1 byte in a text column of an SQL_ASCII database. KIND=big: a text of 17 MB.
Expected: PostgreSQL's rows, or an error. Got: views and one-off joins that lack the row, or (anti-joins) have it wrongly, with no error, at a current frontier.
Cause: EditEncoder stores such a value as an ERROR, but Facts.failingColumns (dataflow/graph) says that no column of an Op.Source holds one. So a join's keys get no guard (Keys.java),
  and a filter that can't fail otherwise has nobody to raise to (Families.mayRaise), and just drops the row. The cause is from reading the code.
Also seen: GROUP BY, DISTINCT and PARTITION BY merge different such values into one, and ORDER BY ... LIMIT, rank(), LEFT JOIN, NOT IN and HAVING max(v) give wrong rows. Those views were right again once the rows were mended.
Repeated at f0bb6236 for each KIND, 9 of 12 answers. The release has it too.
Control: CONTROL=1 stores a value that Freshet can hold.
"""

import os

from harness import Cluster, Postgres, attempt, follow, verdict, wal_position

kind = os.environ.get("KIND", "array")
type_, one, two, odd = {
    "array": ("int[]", "'{1}'", "'{2}'", "'{{1,2},{3,4}}'"),
    "bytes": ("text", "'a'", "'b'", r"E'caf\xe9'"),
    "big": ("text", "'a'", "'b'", "repeat('x', 17000000)"),
}[kind]
odd = two if os.environ.get("CONTROL") else odd
pg = Postgres(initdb=("-E", "SQL_ASCII" if kind == "bytes" else "UTF8", "--locale=C"))
up = pg.connect(client_encoding="UTF8")
up.execute(f"""CREATE SCHEMA s; CREATE TABLE s.t (id int PRIMARY KEY, v {type_}); CREATE TABLE s.u (id int PRIMARY KEY, v {type_});
    INSERT INTO s.t VALUES (1, {one}); INSERT INTO s.u TABLE s.t; CREATE PUBLICATION p FOR ALL TABLES""")
cluster = Cluster("--sources", "", "--workers", "1", memory_mb=4000)
db = cluster.connect(options="-c statement_timeout=20000")
follow(db, "s", pg)
QUERIES = [
    "SELECT id FROM s.t WHERE v IS NOT NULL",
    f"SELECT id FROM s.t WHERE v <> {one}",
    f"SELECT count(*) FROM s.t WHERE v > {one}",
    "SELECT t.id FROM s.t JOIN s.u USING (v)",
    "SELECT id FROM s.t WHERE v IN (SELECT v FROM s.u)",
    "SELECT id FROM s.t WHERE NOT EXISTS (SELECT FROM s.u WHERE u.v = t.v)",
]
for n, query in enumerate(QUERIES):
    db.execute(f"CREATE MATERIALIZED VIEW v{n} AS {query}")
    db.execute(f"TABLE v{n}")
up.execute(f"INSERT INTO s.t VALUES (2, {odd}); INSERT INTO s.u VALUES (2, {odd})")
position = wal_position(up)
db.execute(f"SET freshet.min_frontier = 's:{position}'")
wrong = 0
for n, query in enumerate(QUERIES):
    expected = attempt(up, f"{query} ORDER BY 1")
    for form, text in ("view", f"TABLE v{n}"), ("once", query):
        got = attempt(db, f"{text} ORDER BY 1")
        if isinstance(got, list) and got != expected:
            wrong += 1
            print(f"{form}: {query} gave {got} for {expected}")
verdict(not wrong, f"{wrong} of {2 * len(QUERIES)} answers differ from PostgreSQL's, with no error")
