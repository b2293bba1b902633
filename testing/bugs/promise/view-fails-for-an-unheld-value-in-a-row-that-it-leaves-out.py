"""A view that neither filters, joins, groups nor sorts by a followed column fails for a value in a row that it leaves out.

Promise: P18 and P71. docs/guides/postgres.md: "A view that only passes such a column on fails only if that row is among its own."
Steps, with no fault: a table of nodes has an int[] column. A row of another tree gets '[0:1]={1,2}'. The views walk tree 1 with
  WITH RECURSIVE ... SELECT *, and one of them shows only ids. Another gathers the column with json_agg under WHERE tree = 1.
Expected: PostgreSQL's rows, which the same queries give when they are run once. Got: 0A000 from each view.
Cause: Sentries.trace took ColumnUse.ofScans(plan, no columns) for the columns that decide rows. ColumnUse.ofInputs also counts
  every column under a recursion (its default case) and every argument of an aggregate or a window function. The cause is from reading the code.
Control: CONTROL=1 stores '{1,2}'.
"""

import os

from harness import Cluster, Postgres, attempt, follow, verdict, wal_position

up = (pg := Postgres()).connect()
up.execute("""CREATE SCHEMA s; CREATE TABLE s.t (id int PRIMARY KEY, parent int, tree int, tags int[]);
    INSERT INTO s.t VALUES (1, NULL, 1, '{1}'), (2, 1, 1, '{2}'); CREATE PUBLICATION p FOR ALL TABLES""")
cluster = Cluster("--sources", "", "--workers", "1", memory_mb=4000)
db = cluster.connect(options="-c statement_timeout=20000")
follow(db, "s", pg)
WALK = """WITH RECURSIVE r AS (SELECT * FROM s.t WHERE id = 1
    UNION ALL SELECT t.* FROM s.t JOIN r ON t.parent = r.id WHERE t.tree = 1) """
QUERIES = [
    WALK + "SELECT id, tags FROM r",
    WALK + "SELECT id FROM r",
    "SELECT tree, json_agg(tags ORDER BY id)::text FROM s.t WHERE tree = 1 GROUP BY tree",
    "SELECT id, lag(tags) OVER (ORDER BY id) FROM s.t WHERE tree = 1",
]
for n, query in enumerate(QUERIES):
    db.execute(f"CREATE MATERIALIZED VIEW v{n} AS {query}")
    db.execute(f"TABLE v{n}")
up.execute(f"INSERT INTO s.t VALUES (9, NULL, 2, '{'{1,2}' if os.environ.get('CONTROL') else '[0:1]={1,2}'}')")
position = wal_position(up)
db.execute(f"SET freshet.min_frontier = 's:{position}'")
failing = 0
for n, query in enumerate(QUERIES):
    expected = attempt(up, f"{query} ORDER BY 1")
    view, once = attempt(db, f"TABLE v{n} ORDER BY 1"), attempt(db, f"{query} ORDER BY 1")
    if view != expected:
        failing += 1
        print(f"v{n} gave {view} for {expected}. Run once, its query gave {once}")
verdict(not failing, f"{failing} of {len(QUERIES)} views fail for a row that is not theirs")
