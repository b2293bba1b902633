"""A migration that drops a key, renumbers the rows and adds the key again loses rows, if a snapshot is under way.

Promise: P69, "After any upstream DDL, even one that is undone, a view is right or fails with 55000", and P10.
Steps: the first snapshot is still copying another table. One transaction drops the primary key of a table with
    REPLICA IDENTITY FULL, runs UPDATE SET id = id + 1, and adds the key again.
Expected: the view has PostgreSQL's 100 rows, as it has when the migration comes after the snapshot.
Got: it has 1, for good, and the source says `streaming`.
Cause: Evidence.doubt compares only the key's columns, and relies on Resolver.resolve to notice a key that is taken twice.
    While a table is copied, Resolver.resolveCopied and Confluence.change overwrite the other row instead.
"""

import os
import time

from harness import Cluster, Postgres, until, verdict, wal_position

server = Postgres()
pg = server.connect()
pg.execute("""
    CREATE TABLE steps (id int PRIMARY KEY, name text);
    ALTER TABLE steps REPLICA IDENTITY FULL;
    INSERT INTO steps SELECT i, 'step ' || i FROM generate_series(1, 100) i;
    CREATE TABLE other (id int PRIMARY KEY);
    INSERT INTO other SELECT generate_series(1, 100000);
    -- The filter passes every row, and makes the snapshot last some seconds, as a big table would.
    CREATE PUBLICATION freshet FOR TABLE steps, other WHERE (md5(repeat('x', 50000 + id % 2)) <> '')""")
db = Cluster().connect()
db.execute(f"CREATE SOURCE shop FROM POSTGRES (primary '{server.url}', publication 'freshet')")
assert until(
    lambda: pg.execute("SELECT FROM pg_stat_activity WHERE state = 'active' AND query LIKE 'COPY%other%'").fetchall(),
    60,
)
time.sleep(1)
if os.environ.get("BUG_CONTROL"):
    db.execute("SELECT FROM shop.steps")  # This waits for the snapshot.
pg.execute("""
    ALTER TABLE steps DROP CONSTRAINT steps_pkey;
    UPDATE steps SET id = id + 1;
    ALTER TABLE steps ADD PRIMARY KEY (id)""")
position = wal_position(pg)
db.execute(f"SET statement_timeout = '60s'; SET freshet.min_frontier = 'shop:{position}'")
db.execute("CREATE MATERIALIZED VIEW v AS SELECT * FROM shop.steps")
got = db.execute("SELECT * FROM v ORDER BY id").fetchall()
expected = pg.execute("SELECT * FROM steps ORDER BY id").fetchall()
verdict(got == expected, f"PostgreSQL has {len(expected)} rows, and the view {len(got)}")
