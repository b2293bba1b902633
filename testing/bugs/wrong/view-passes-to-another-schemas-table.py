"""With a schema for each tenant, the view of a dropped tenant's table comes to show the rows of the next tenant that is created.

Promise: P69 (right or fails); docs/reference/postgres-sources.md: "If two schemas have a table of one name, the one outside `public` is called `schema_name`".
Steps: no fault. acme.orders and bolt.orders are followed: as shop.orders (not acme_orders) and shop.bolt_orders. A view reads acme's.
  DROP SCHEMA acme: the view fails with 55000, rightly. Later the schema cord is made, with its own orders.
Expected: that is shop.cord_orders, and the view goes on failing. Got: it is shop.orders, and acme's view shows cord's rows to its readers.
  (The manual's "reads whatever has that name now" covers a table made again; upstream this one has another name.)
"""

from harness import Cluster, Postgres, attempt, follow, verdict, wal_position

pg = Postgres()
up = pg.connect()
up.execute("""CREATE SCHEMA acme CREATE TABLE orders (note text PRIMARY KEY); INSERT INTO acme.orders VALUES ('of acme');
    CREATE SCHEMA bolt CREATE TABLE orders (note text PRIMARY KEY);
    CREATE PUBLICATION p FOR ALL TABLES""")
db = Cluster("--sources", "", "--workers", "2").connect()
follow(db, "shop", pg)
db.execute("SET statement_timeout = '60s'")


def read(query):
    position = wal_position(up)
    db.execute(f"SET freshet.min_frontier = 'shop:{position}'")
    return attempt(db, query)


table = "orders" if read("SELECT * FROM shop.orders") == [("of acme",)] else "acme_orders"
db.execute(f"CREATE MATERIALIZED VIEW for_acme AS SELECT * FROM shop.{table}")
assert read("SELECT * FROM for_acme") == [("of acme",)]
steps = [
    "DROP SCHEMA acme CASCADE",
    "CREATE SCHEMA cord CREATE TABLE orders (note text PRIMARY KEY); INSERT INTO cord.orders VALUES ('of cord')",
]
for step in steps:
    up.execute(step)
    got = read("SELECT * FROM for_acme")
verdict(str(got).startswith("55000"), f"acme's view gives {got}")
