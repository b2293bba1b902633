"""A new column of a partitioned table gets, in all its old rows, the default that only a newly attached, empty partition had. For good.

Promise: P69 (after any upstream DDL a view is right or fails), P66/P10.
Steps: one migration (any statements between two checks do) adds `discount int` with no default to a partitioned table, adds it with
  DEFAULT 5 to next year's empty table so that the two match, and attaches that.
Expected: the old rows have NULL, as in PostgreSQL. Got: they have 5, in the table and in every new view, state `streaming`.
"""

from harness import Cluster, Postgres, attempt, follow, until, verdict, wal_position

pg = Postgres()
up = pg.connect()
up.execute("""
    CREATE TABLE sales (id int PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE sales_old PARTITION OF sales FOR VALUES FROM (0) TO (10);
    CREATE TABLE sales_next (id int PRIMARY KEY); INSERT INTO sales VALUES (1), (2); CREATE PUBLICATION p FOR TABLE sales""")
db = Cluster("--sources", "", "--workers", "2").connect()
follow(db, "shop", pg)
assert db.execute("SELECT count(*) FROM shop.sales").fetchall() == [(2,)]
up.execute("""
    ALTER TABLE sales ADD discount int; ALTER TABLE sales_next ADD discount int DEFAULT 5;
    ALTER TABLE sales ATTACH PARTITION sales_next FOR VALUES FROM (10) TO (20)""")
position = wal_position(up)
db.execute(f"SET statement_timeout = '60s'; SET freshet.min_frontier = 'shop:{position}'")
db.execute("CREATE MATERIALIZED VIEW v AS SELECT id, discount FROM shop.sales")
expected = attempt(up, "SELECT * FROM sales ORDER BY id")
right = until(lambda: attempt(db, "SELECT * FROM v ORDER BY id") == expected, 15)
verdict(
    right,
    f"the view has {attempt(db, 'SELECT * FROM v ORDER BY id')}, and PostgreSQL {expected}; the source is {attempt(db, 'SELECT state, left_out FROM freshet.sources')}",
)
