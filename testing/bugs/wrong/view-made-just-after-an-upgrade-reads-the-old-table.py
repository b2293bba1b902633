"""Just after an upgrade from the release, with the standby behind, a new view misses a swap of tables and reads the old one for good.

Promise: P26 and P69.
Steps: the release follows two tables through a standby. The cluster and the standby stop, and the tables are swapped. Start this build, and create a view.
Expected: CREATE waits or fails, or the view has what its query gives. Got: it shows the table that is now called staging.
Cause: the release's tables have no oid and no name on the server until the source is decoded again, so nothing was compared.
RELEASE_LAUNCHER is the `freshet` of a built checkout of 0.2.0. Without it, one is made.
"""

from harness import PORT, Cluster, Postgres, attempt, follow, release, until, verdict

pg = Postgres()
up = pg.connect()
up.execute("""CREATE TABLE prices (id int PRIMARY KEY, cents int); INSERT INTO prices VALUES (1, 100);
    CREATE TABLE staging (LIKE prices INCLUDING ALL); INSERT INTO staging VALUES (1, 200); CREATE PUBLICATION p FOR ALL TABLES""")
standby = Postgres("standby", PORT + 1001, copy_of=pg)
old = release("6086a119")
cluster = Cluster("--sources", "", "--workers", "1", memory_mb=3000, launcher=old)
db = cluster.connect()
follow(db, "shop", pg, standby)
db.execute("SET statement_timeout = '15s'")
QUERY = "SELECT cents FROM shop.prices"
assert until(lambda: up.execute("SELECT pg_log_standby_snapshot()") and attempt(db, QUERY) == [(100,)], 90)
cluster.down()
standby.stop()
up.execute("ALTER TABLE prices RENAME TO x; ALTER TABLE staging RENAME TO prices; ALTER TABLE x RENAME TO staging")
cluster.launcher = "./freshet"
cluster.up()
db = cluster.connect(prepare_threshold=None)
db.execute("SET statement_timeout = '10s'")
refusal = attempt(db, f"CREATE MATERIALIZED VIEW v AS {QUERY}")
standby.start()
assert until(lambda: up.execute("SELECT pg_log_standby_snapshot()") and attempt(db, QUERY) == [(200,)], 90)
got = refusal or attempt(db, "SELECT cents FROM v")
verdict(got != [(100,)], f"the view has {got}, and its query gives [(200,)]")
