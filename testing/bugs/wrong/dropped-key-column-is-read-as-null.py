"""A view with WHERE id IS NOT NULL goes empty, with no error, when that key column is dropped upstream.

Promise: P69 (right, or fails with 55000); docs/reference/postgres-sources.md: a view "can't be planned, as when a column that it needs is gone".
Steps: a view is SELECT a FROM t WHERE id IS NOT NULL. The table gets another primary key, and id is dropped.
Expected: 55000, or the same two rows. Got: no rows.
Control (CONTROL=1: the test is on b, which is no key, and b is dropped too): 55000.
"""

import os

from harness import Cluster, Postgres, attempt, follow, verdict, wal_position

CONTROL = os.environ.get("CONTROL")
pg = Postgres()
up = pg.connect()
up.execute("""CREATE TABLE t (id int PRIMARY KEY, a int NOT NULL, b int); INSERT INTO t VALUES (1, 1, 1), (2, 2, 2);
    CREATE PUBLICATION p FOR ALL TABLES""")
db = Cluster("--sources", "", "--workers", "2").connect()
follow(db, "shop", pg)
db.execute("SET statement_timeout = '60s'")


def read(query):
    position = wal_position(up)
    db.execute(f"SET freshet.min_frontier = 'shop:{position}'")
    return attempt(db, query)


db.execute(f"CREATE MATERIALIZED VIEW v AS SELECT a FROM shop.t WHERE {'b' if CONTROL else 'id'} IS NOT NULL")
assert read("SELECT * FROM v ORDER BY a") == [(1,), (2,)]
up.execute("ALTER TABLE t DROP id, DROP b, ADD PRIMARY KEY (a)")
got = read("SELECT * FROM v ORDER BY a")
verdict(got == [(1,), (2,)] or str(got).startswith("55000"), f"the view gives {got}")
