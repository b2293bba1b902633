"""A rewrite of a table with no TOAST table, followed by a move to another tablespace, is taken for a TRUNCATE: views keep the old values for good.

Promise: P69 (after any upstream DDL a view is right or fails), P66/P10; docs/reference/postgres-sources.md: "a rewrite ... copies it afresh".
Steps: a table of fixed-width columns is followed. One migration (one transaction here; any statements between two checks do, as while
  Freshet is down) runs ALTER COLUMN cents TYPE int USING cents * 100, then moves the table and its index with SET TABLESPACE.
Expected: the view has 100 and 200, as PostgreSQL. Got: 1 and 2, at a frontier past the migration, state `streaming`, nothing in left_out.
"""

from harness import Cluster, Postgres, attempt, follow, until, verdict, wal_position

pg = Postgres(settings=["allow_in_place_tablespaces=on"])
up = pg.connect()
up.execute("CREATE TABLESPACE fast LOCATION ''")
up.execute("""CREATE TABLE prices (id int PRIMARY KEY, cents int); INSERT INTO prices VALUES (1, 1), (2, 2);
    CREATE PUBLICATION p FOR ALL TABLES""")
db = Cluster("--sources", "", "--workers", "2").connect()
follow(db, "shop", pg)
db.execute("CREATE MATERIALIZED VIEW v AS SELECT * FROM shop.prices")
assert db.execute("SELECT * FROM v ORDER BY id").fetchall() == [(1, 1), (2, 2)]
up.execute(
    "ALTER TABLE prices ALTER cents TYPE int USING cents * 100; ALTER TABLE prices SET TABLESPACE fast;"
    "ALTER INDEX prices_pkey SET TABLESPACE fast"
)
up.execute("INSERT INTO prices VALUES (3, 300)")
position = wal_position(up)
db.execute(f"SET statement_timeout = '60s'; SET freshet.min_frontier = 'shop:{position}'")
expected = attempt(up, "SELECT * FROM prices ORDER BY id")
right = until(lambda: attempt(db, "SELECT * FROM v ORDER BY id") == expected, 15)
verdict(
    right,
    f"the view has {attempt(db, 'SELECT * FROM v ORDER BY id')}, and PostgreSQL {expected}; the source is {attempt(db, 'SELECT state, left_out FROM freshet.sources')}",
)
