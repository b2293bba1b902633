"""After ALTER TYPE ... ADD VALUE upstream, every prepared statement that returns the enum fails with 0A000, each time, until it is prepared anew.

Promise: P71/P72 (PostgreSQL answers the same prepared statement), P69; docs/reference/postgres-sources.md: "an enum gains a label: follows".
Steps: psycopg prepares SELECT id, state FROM v (as it does by itself at the fifth run). The enum gains a label. The statement runs three more times.
Expected: rows, as from PostgreSQL, where the type's OID is unchanged. Got: 0A000 "cached plan must not change result type", every time.
"""

import os

from harness import Cluster, Postgres, attempt, follow, verdict, wal_position

pg = Postgres()
up = pg.connect()
up.execute("""CREATE TYPE state AS ENUM ('new'); CREATE TABLE orders (id int PRIMARY KEY, state state);
    INSERT INTO orders VALUES (1, 'new'); CREATE PUBLICATION p FOR ALL TABLES""")
db = Cluster("--sources", "", "--workers", "2").connect()
follow(db, "shop", pg)
db.execute("CREATE MATERIALIZED VIEW v AS SELECT * FROM shop.orders")
reader = pg.connect()
for _ in range(7):
    assert attempt(db, "SELECT id, state FROM v") == attempt(reader, "SELECT id, state FROM orders") == [(1, "new")]
if not os.environ.get("CONTROL"):
    up.execute("ALTER TYPE state ADD VALUE 'paid'")
position = wal_position(up)
db.execute(f"SET statement_timeout = '60s'; SET freshet.min_frontier = 'shop:{position}'")
db.execute("SELECT count(*) FROM v")
got = [attempt(db, "SELECT id, state FROM v") for _ in range(3)]
expected = [attempt(reader, "SELECT id, state FROM orders") for _ in range(3)]
verdict(got == expected, f"Freshet gives {got}, and PostgreSQL {expected}")
