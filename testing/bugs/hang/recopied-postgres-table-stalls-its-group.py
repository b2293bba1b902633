"""When a PostgreSQL table is copied afresh, the views over its source's other tables must go on.

Promise: "that table is copied afresh. Its views wait meanwhile and are then filled again. All other views go on."
(docs/guides/postgres.md), and promise 5.
Steps: twelve views over one table and one view over another share a group. In PostgreSQL the second table's column changes
its type. Then wait for the old definition to be dropped, views.retired_seconds (30) later, and write to the first table.
Expected: the twelve views show the write.
Got: they stand still for good. Their run still selects the old copy, which the replicas have forgotten. A replica closes such a
link without a word, and the run asks again for ever: "capture-1 does not answer, capture-3 does not answer".
"""

import time

from harness import Cluster, Postgres, attempt, follow, until, verdict

pg = Postgres()
up = pg.connect()
up.execute("""CREATE TABLE orders (id int PRIMARY KEY, k int); CREATE TABLE notes (id int PRIMARY KEY, n int);
              INSERT INTO notes VALUES (1, 1); CREATE PUBLICATION p FOR ALL TABLES""")
cluster = Cluster("--sources", "", "--workers", "2")
db = cluster.connect()
follow(db, "shop", pg)
assert until(lambda: attempt(db, "SELECT count(*) FROM shop.notes") == [(1,)], 60)
views = [f"CREATE MATERIALIZED VIEW v{k} AS SELECT count(*) FROM shop.orders WHERE k = {k}" for k in range(12)]
db.execute("; ".join([*views, "CREATE MATERIALIZED VIEW noted AS SELECT max(n) FROM shop.notes"]))
assert until(lambda: attempt(db, "SELECT bool_and(settled) FROM freshet.views") == [(True,)], 60)

up.execute("ALTER TABLE notes ALTER n TYPE bigint")
up.execute("INSERT INTO orders VALUES (1, 0)")
assert until(lambda: attempt(db, "SELECT * FROM v0") == [(1,)], 60), "the views did not survive the change itself"
time.sleep(45)
up.execute("INSERT INTO orders VALUES (2, 0)")
current = until(lambda: attempt(db, "SELECT * FROM v0") == [(2,)], 60)
state = attempt(db, "SELECT lag_ms, waiting_for FROM freshet.views WHERE name = 'v0'")
verdict(current, f"v0 has {attempt(db, 'SELECT * FROM v0')} and PostgreSQL has 2; lag and reason: {state}")
