"""A table outside public that is away when 0.2.0 is upgraded comes back, and its view does not recover.

Promise: docs/reference/postgres-sources.md: a view "recovers when what it read comes back"; "If what it read is gone, it reads whatever has that name now"; a table is called
  schema_name only "if two schemas have a table of one name".
Steps: on 0.2.0, app.orders is the only orders, and a view reads it. It is dropped, Freshet is upgraded, and it is made again.
Expected: shop.orders is back, and the view after ALTER SOURCE ... REATTACH.
Got: the view gives 55000 until it is replaced. The table was also called shop.app_orders.

RELEASE_LAUNCHER is the `freshet` of a built checkout of 0.2.0. Without it, one is made. Set it to ./freshet for the control.
"""

from harness import Cluster, Postgres, attempt, follow, release, until, verdict

TABLE = "CREATE TABLE app.orders (id int PRIMARY KEY); INSERT INTO app.orders VALUES (1)"
pg = Postgres()
up = pg.connect()
up.execute(f"CREATE SCHEMA app; {TABLE}; CREATE TABLE other (id int PRIMARY KEY); CREATE PUBLICATION p FOR ALL TABLES")
old = release("6086a119")
cluster = Cluster("--sources", "", "--workers", "2", memory_mb=4000, launcher=old)
db = cluster.connect()
follow(db, "shop", pg)
db.execute("CREATE MATERIALIZED VIEW v AS SELECT * FROM shop.orders")
assert until(lambda: attempt(db, "SELECT * FROM v") == [(1,)], 60)
up.execute("DROP TABLE app.orders")
assert until(lambda: isinstance(attempt(db, "SELECT * FROM v"), str), 30)
cluster.down()
cluster.launcher = "./freshet"
cluster.up()
db = cluster.connect()
db.execute("SET statement_timeout = '30s'")
up.execute("INSERT INTO other VALUES (1)")
assert until(lambda: attempt(db, "SELECT * FROM shop.other") == [(1,)], 60)
up.execute(TABLE)
assert until(lambda: attempt(db, "SELECT * FROM shop.orders") == [(1,)], 30)
attempt(db, "ALTER SOURCE shop REATTACH")
back = until(lambda: attempt(db, "SELECT * FROM v") == [(1,)], 15)
names = attempt(db, "SELECT table_name FROM information_schema.tables WHERE table_schema = 'shop'")
verdict(back and ("orders",) in names, f"the tables are {names}; the view gives {attempt(db, 'SELECT * FROM v')}")
