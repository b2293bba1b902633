"""After two schemas swap names in PostgreSQL, a SELECT reads the old schema's table, and a view that is made then reads it for good.

Promise: P69 and P23; docs/guides/postgres.md: "a SELECT from the source's tables need[s] no position, as they take a fresh moment".
  The same as select-after-a-rename-reads-the-old-table, which is fixed for ALTER TABLE ... RENAME but not for ALTER SCHEMA ... RENAME.
Steps: a blue/green deploy. live.prices is shop.prices in Freshet, and staging.prices is shop.staging_prices. One transaction swaps the two
  schemas' names. After its commit, with min_frontier set to it, SELECT from shop.prices; after another such swap, create a view over shop.prices.
Expected: the rows of the table that is now live.prices, or an error. (A second later, shop.prices is that table.)
Got: the old table's rows. The view goes on showing the old table, at every later frontier, while its own query gives the new one.
Control, in this script: the same swap by ALTER TABLE ... SET SCHEMA is right every time.
"""

import time

from harness import Cluster, Postgres, attempt, follow, verdict, wal_position

pg = Postgres()
up = pg.connect(prepare_threshold=None)
up.execute("""CREATE SCHEMA live; CREATE SCHEMA staging; CREATE SCHEMA spare; CREATE PUBLICATION p FOR ALL TABLES;
    CREATE TABLE live.prices (id int PRIMARY KEY, cents int); INSERT INTO live.prices VALUES (1, 100)""")
db = Cluster("--sources", "", "--workers", "2", memory_mb=4000).connect(prepare_threshold=None)
follow(db, "shop", pg)
db.execute("SET statement_timeout = '60s'")
db.execute("SELECT * FROM shop.prices")
up.execute("CREATE TABLE staging.prices (id int PRIMARY KEY, cents int); INSERT INTO staging.prices VALUES (1, 200)")
time.sleep(3)
db.execute("SELECT * FROM shop.staging_prices")

BY_TABLE = """ALTER TABLE live.prices SET SCHEMA spare; ALTER TABLE staging.prices SET SCHEMA live;
    ALTER TABLE spare.prices SET SCHEMA staging"""
BY_SCHEMA = "ALTER SCHEMA live RENAME TO old; ALTER SCHEMA staging RENAME TO live; ALTER SCHEMA old RENAME TO staging"


def commit(sql):
    up.execute(sql)
    position = wal_position(up)
    db.execute(f"SET freshet.min_frontier = 'shop:{position}'")
    return up.execute("SELECT cents FROM live.prices").fetchall()


def trial(name, swap):
    selects, views = [], []
    for turn in range(5):
        wanted = commit(swap)
        got = attempt(db, "SELECT cents FROM shop.prices")
        if isinstance(got, list) and got != wanted:
            selects.append(f"{got}, not {wanted}")
        time.sleep(2.3)
        commit(swap)
        db.execute(f"CREATE MATERIALIZED VIEW {name}{turn} AS SELECT cents FROM shop.prices")
        time.sleep(2.3)
        wanted = commit("UPDATE live.prices SET cents = cents + 1")
        assert attempt(db, "SELECT cents FROM shop.prices") == wanted, "shop.prices is not live.prices even later"
        got = attempt(db, f"SELECT cents FROM {name}{turn}")
        if isinstance(got, list) and got != wanted:
            views.append(f"{got}, not {wanted}")
    return selects, views


control = trial("control", BY_TABLE)
assert control == ([], []), f"the control is wrong: {control}"
selects, views = trial("v", BY_SCHEMA)
verdict(
    not selects and not views,
    f"{len(selects)} of 5 SELECTs were wrong {selects[:1]}, and {len(views)} of 5 new views stay wrong {views[:1]}",
)
