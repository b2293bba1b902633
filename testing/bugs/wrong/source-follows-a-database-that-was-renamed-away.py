"""After a database is swapped for a restored copy, a source that decodes a standby goes on showing the old one as fresh.

Promise (P68, P69, P66; docs/operations/postgres-failover.md): if a restore erases commits that were taken, the source stops and says so. After any upstream DDL
  a view is right or fails.
Steps: a source follows database `shop`, on a primary and its standby. A copy is restored beside it as `restored`, and is swapped in as
  usual: end the primary's sessions in `shop`, rename it to `shop_old`, rename `restored` to `shop`. The application writes to `shop`.
  A read waits for that commit with freshet.min_frontier.
Expected: the rows of `shop`, or a source that stands still and says why (as it does with no standby).
Got: the rows of `shop_old`, at a frontier past the commit, with a lag of some milliseconds and the state `streaming`. No write to `shop`
  is ever shown. So too for a SELECT from the table.
Cause: a standby replays the renaming without ending its sessions, so the stream stayed in the old database. Nothing looked at its name.
Control: CONTROL=1 leaves the swap out, and is OK.
"""

import os
import time

from harness import PORT, Cluster, Postgres, attempt, until, verdict, wal_position

primary = Postgres(settings=["fsync=off"])
admin = primary.connect()
admin.execute("CREATE DATABASE shop")
with primary.connect("shop") as shop:
    shop.execute("CREATE TABLE t (id int PRIMARY KEY, v text); CREATE PUBLICATION p FOR TABLE t")
    shop.execute("INSERT INTO t VALUES (1, 'good')")
admin.execute("CREATE DATABASE restored TEMPLATE shop")
standby = Postgres("standby", port=PORT + 1001, copy_of=primary, settings=["fsync=off"])
cluster = Cluster("--sources", "", "--workers", "1", memory_mb=4000)
db = cluster.connect()
first, second = (server.url.removesuffix("postgres") + "shop" for server in (primary, standby))
db.execute(f"CREATE SOURCE s FROM POSTGRES (primary '{first}', standby '{second}', publication 'p')")
db.execute("CREATE MATERIALIZED VIEW v AS SELECT * FROM s.t")
with primary.connect("shop") as shop:
    shop.execute("UPDATE t SET v = 'spoilt'")
assert until(lambda: attempt(db, "SELECT * FROM v") == [(1, "spoilt")], 60)

if not os.environ.get("CONTROL"):
    admin.execute("ALTER DATABASE shop ALLOW_CONNECTIONS false")
    admin.execute("SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE datname = 'shop'")
    admin.execute("ALTER DATABASE shop RENAME TO shop_old; ALTER DATABASE restored RENAME TO shop")
shop = primary.connect("shop")
shop.execute("INSERT INTO t VALUES (2, 'new')")
position = wal_position(shop)
time.sleep(20)

db.execute(f"SET statement_timeout = '15s'; SET freshet.min_frontier = 's:{position}'")
expected, got = attempt(shop, "SELECT * FROM t ORDER BY id"), attempt(db, "SELECT * FROM v ORDER BY id")
lag, state = attempt(db, "SHOW freshet.lag_ms"), attempt(db, "SELECT state, waiting_for FROM freshet.sources")
verdict(
    got == expected or isinstance(got, str), f"PostgreSQL has {expected}, the view {got}; lag {lag}, source {state}"
)
