"""A GRANT that is sent after a table swap has committed in PostgreSQL opens the table that used to have the name. No fault is needed.

Promise: P75 (a role reads only what it was granted); P69.
Steps: one migration renames customers (with secrets) to customers_private, and a scrubbed copy to customers. After its commit, with
  freshet.min_frontier set to it, the same script runs GRANT SELECT ON shop.customers TO analyst on Freshet.
Expected: analyst reads shop.customers and gets 42501 for shop.customers_private; or the GRANT fails.
Got: the GRANT succeeds. analyst reads shop.customers_private for good, and gets 42501 for shop.customers.
Cause: sql/bind/AccessBinder.java, privileges(), turns the name into an identity with the catalog as it is, which is some 100 ms behind
  PostgreSQL (or as far as its standby lags). gateway/session/FollowedNames.java, checkNewViews, takes a fresh moment only for CreateView and ReplaceView.
Control, in this script: the same with 2 s between the commit and the GRANT.
"""

import time

from harness import Cluster, Postgres, attempt, follow, verdict, wal_position

TURNS = range(9)
pg = Postgres()
up = pg.connect(prepare_threshold=None)
for turn in TURNS:
    up.execute(f"""CREATE TABLE customers{turn} (id int PRIMARY KEY, card text); INSERT INTO customers{turn} VALUES (1, 'secret');
        CREATE TABLE scrubbed{turn} (id int PRIMARY KEY, card text); INSERT INTO scrubbed{turn} VALUES (1, 'xxxx')""")
up.execute("CREATE PUBLICATION p FOR ALL TABLES")
cluster = Cluster("--sources", "", "--workers", "2", memory_mb=4000)
db = cluster.connect(prepare_threshold=None)
follow(db, "shop", pg)
db.execute("SET statement_timeout = '60s'")
db.execute("SELECT * FROM shop.customers0")
db.execute("CREATE ROLE analyst LOGIN PASSWORD 'secret'")
analyst = cluster.connect(user="analyst", password="secret", prepare_threshold=None)


def leak(turn, pause):
    """Says what the role can read that it was never granted."""
    table = f"customers{turn}"
    up.execute(f"ALTER TABLE {table} RENAME TO {table}_private; ALTER TABLE scrubbed{turn} RENAME TO {table}")
    position = wal_position(up)
    db.execute(f"SET freshet.min_frontier = 'shop:{position}'")
    time.sleep(pause)
    attempt(db, f"GRANT SELECT ON shop.{table} TO analyst")
    time.sleep(2)
    private, granted = (attempt(analyst, f"SELECT card FROM shop.{name}") for name in (f"{table}_private", table))
    return f"{table}_private gives {private}, and {table} {granted}" if isinstance(private, list) else None


control = [found for turn in TURNS[:3] if (found := leak(turn, 2))]
assert not control, f"the control leaks: {control}"
leaks = [found for turn in TURNS[3:] if (found := leak(turn, 0))]
verdict(not leaks, f"{len(leaks)} of 6 grants opened the wrong table {leaks[:1]}")
