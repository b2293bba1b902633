"""A window that takes its order from a subquery keeps it when the view or table under that subquery changes.

Promise (P10; docs/reference/sql.md): a subquery's order reaches window functions, in views too. docs/guides/changing-views.md: a dependent view finds
  the columns that it uses by name, and they can't be dropped.
Steps, with no fault: make views like SELECT id, lead(id) OVER () FROM (SELECT * FROM w ORDER BY d DESC, id) s, over a view, a table
  and a table of PostgreSQL's. Replace the view with one more column. Then drop d from each.
Expected: the same rows. 2BP01 for the view and the table, and the view over PostgreSQL's table fails and names the column.
Got: the rows in the order of id, and every drop passes.
Cause: plan/ColumnUse did not count the sort keys that a window's input carries.
Control: row_number, LIMIT, DISTINCT ON and array_agg have the order in their own keys, and were right.
"""

from harness import Cluster, Postgres, attempt, follow, until, verdict

ORDERED = "(SELECT * FROM {} ORDER BY d DESC, id) s"
QUERIES = {
    "lead": f"SELECT id, lead(id) OVER () FROM {ORDERED}",
    "running": f"SELECT id, sum(id) OVER (ROWS UNBOUNDED PRECEDING) FROM {ORDERED}",
    "listed": f"SELECT id, array_agg(id) OVER () FROM {ORDERED}",
    "numbered": f"SELECT id, row_number() OVER () FROM {ORDERED}",
    "limited": f"SELECT id FROM {ORDERED} LIMIT 1",
    "picked": f"SELECT DISTINCT ON (id > 0) id FROM {ORDERED}",
    "gathered": f"SELECT array_agg(id) FROM {ORDERED}",
}
TABLE = "CREATE TABLE {0} (id int PRIMARY KEY, d int); INSERT INTO {0} VALUES (1, 20), (2, 10), (3, 30)"

db = Cluster("--sources", "a", "--workers", "1", memory_mb=3000).connect()
db.execute("SET statement_timeout = '60s'")
db.execute(TABLE.format("a.t"))
wrong = []
for name, query in QUERIES.items():
    db.execute(f"CREATE MATERIALIZED VIEW {name}_in AS SELECT id, d FROM a.t")
    db.execute(f"CREATE MATERIALIZED VIEW {name} AS {query.format(name + '_in')}")
    before = db.execute(f"SELECT * FROM {name} ORDER BY 1").fetchall()
    db.execute(f"CREATE OR REPLACE MATERIALIZED VIEW {name}_in AS SELECT id, 0 AS more, d FROM a.t")
    after = attempt(db, f"SELECT * FROM {name} ORDER BY 1")
    if after != before:
        wrong.append(f"{name} was {before} and is {after}")
    if "2BP01" not in str(attempt(db, f"CREATE OR REPLACE MATERIALIZED VIEW {name}_in AS SELECT id FROM a.t")):
        wrong.append(f"{name} lets its view drop d")

db.execute(TABLE.format("a.u"))
db.execute(f"CREATE MATERIALIZED VIEW of_table AS {QUERIES['lead'].format('a.u')}")
if "2BP01" not in str(attempt(db, "ALTER TABLE a.u DROP COLUMN d")):
    wrong.append("lead lets its table drop d")

postgres = Postgres()
upstream = postgres.connect()
upstream.execute(TABLE.format("t"))
upstream.execute("CREATE PUBLICATION p FOR ALL TABLES")
follow(db, "shop", postgres)
db.execute(f"CREATE MATERIALIZED VIEW followed AS {QUERIES['lead'].format('shop.t')}")
upstream.execute("ALTER TABLE t DROP COLUMN d; INSERT INTO t VALUES (4)")
assert until(lambda: attempt(db, "SELECT count(*) FROM shop.t") == [(4,)], 60)
if not until(lambda: "column d of shop.t has been dropped" in str(attempt(db, "SELECT * FROM followed")), 15):
    wrong.append(f"without PostgreSQL's d, lead is {attempt(db, 'SELECT * FROM followed ORDER BY 1')}")
verdict(not wrong, "; ".join(wrong) or "every order is kept, and no drop goes unnoticed")
