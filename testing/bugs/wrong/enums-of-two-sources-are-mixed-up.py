"""A view over two PostgreSQL sources comes to select another enum label in one of them, once any DDL has it planned again.

Promise: P69 (after any upstream DDL a view is right or fails), P66/P10; docs/reference/postgres-sources.md: "A view means what it meant".
Steps: no fault. Two clusters (regions) have the same schema; one has two more roles, so its OIDs are two higher. A view is the UNION ALL of
  each one's 'paid' orders. A varchar column that it reads is widened in one of them.
Expected: the same rows. Got: one region's branch now gives the orders of another label, with no error.
Control (CONTROL=1: the clusters' OIDs are far apart): right.
"""

import os

from harness import PORT, Cluster, Postgres, attempt, verdict

servers = {"eu": Postgres("eu"), "us": Postgres("us", PORT + 1001)}
ups = {name: server.connect() for name, server in servers.items()}
for n in range(100 if os.environ.get("CONTROL") else 2):
    ups["us"].execute(f"CREATE ROLE user{n}")
db = Cluster("--sources", "", "--workers", "2").connect()
for name, up in ups.items():
    up.execute("""CREATE TYPE state AS ENUM ('new', 'paid', 'shipped'); CREATE TABLE orders (id int PRIMARY KEY, state state, note varchar(10));
        INSERT INTO orders VALUES (1, 'new'), (2, 'paid'), (3, 'shipped'); CREATE PUBLICATION p FOR ALL TABLES""")
    db.execute(f"CREATE SOURCE {name} FROM POSTGRES (primary '{servers[name].url}', publication 'p')")
db.execute("""CREATE MATERIALIZED VIEW paid AS
    SELECT 'eu' AS region, id, state::text, note::text FROM eu.orders WHERE state = 'paid'
    UNION ALL SELECT 'us', id, state::text, note::text FROM us.orders WHERE state = 'paid'""")
db.execute("SET statement_timeout = '60s'")
READ, RIGHT = "SELECT region, id, state FROM paid ORDER BY 1", [("eu", 2, "paid"), ("us", 2, "paid")]
assert attempt(db, READ) == RIGHT
ups["eu"].execute("ALTER TABLE orders ALTER note TYPE varchar(20)")
position = ups["eu"].execute("SELECT pg_current_wal_lsn() - '0/0'").fetchone()[0]
db.execute(f"SET freshet.min_frontier = 'eu:{position}'")
got = attempt(db, READ)
verdict(got == RIGHT, f"the view of paid orders has {got}")
