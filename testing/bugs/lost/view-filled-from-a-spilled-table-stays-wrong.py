"""A view that fills slowly from a table which has spilled once is wrong for good.

Promises 1 and 2: a view's contents equal a recomputation at its frontier.
Steps, with default settings and no fault: load 44 MB into a table. Create a view with a costly expression, so that its fill takes a
minute. Meanwhile delete half of the rows, and add 480 MB of new ones.
Expected: once the view is level, its count is the table's.
Got: the fill's snapshot lacks deleted rows (see snapshot-of-a-spilled-table-loses-rows.py), and their deletes are then subtracted
as well. The view's count is thousands too low, and stays so.
"""

import time

from harness import Cluster, attempt, verdict

ROWS = 11_000
cluster = Cluster("--sources", "a", "--workers", "1", "--set", "standbys=0")
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY, pad text)")


def insert(first, end):
    for start in range(first, end, 100):
        db.execute(f"INSERT INTO a.t SELECT g, repeat('x', 4000) FROM generate_series({start}, {start + 99}) g")


insert(0, ROWS)
time.sleep(2)
db.execute(f"""CREATE MATERIALIZED VIEW v AS SELECT count(*) AS n, sum(length(pad)) AS bytes,
               sum(CASE WHEN id < {ROWS} THEN round(ln((id + 2)::numeric(700, 690))) END) AS costly FROM a.t""")
time.sleep(3)
db.execute("DELETE FROM a.t WHERE id % 2 = 0")
insert(ROWS, ROWS + 120_000)

db.execute(f"SET freshet.min_frontier = '{db.execute('SHOW freshet.last_commit').fetchone()[0]}'")
db.execute("SET statement_timeout = '600s'")
view = attempt(db, "SELECT n FROM v")
table = attempt(db, "SELECT count(*) FROM a.t")
verdict(view == table, f"the view counts {view}, and the table has {table}")
