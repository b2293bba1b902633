"""A view that is made while the primary is down, and the standby has yet to replay a swap of tables, reads the old table for good.

Promise: P26 and P69.
Steps: the standby's replay is paused. A migration swaps prices and staging by renaming. The primary stops, a view of prices is created, and both go on.
Expected: CREATE waits or fails, or the view has what its query gives. Got: it shows the table that is now called staging.
"""

from harness import PORT, Cluster, Postgres, attempt, follow, until, verdict

pg = Postgres()
up = pg.connect()
up.execute("""CREATE TABLE prices (id int PRIMARY KEY, cents int); INSERT INTO prices VALUES (1, 100);
    CREATE TABLE staging (LIKE prices INCLUDING ALL); INSERT INTO staging VALUES (1, 200); CREATE PUBLICATION p FOR ALL TABLES""")
standby = Postgres("standby", port=PORT + 1001, copy_of=pg)
db = Cluster("--sources", "", "--workers", "2", memory_mb=4000).connect(prepare_threshold=None)
follow(db, "shop", pg, standby)
db.execute("SELECT * FROM shop.prices")
db.execute("SET statement_timeout = '20s'")

replay = standby.connect()
replay.execute("SELECT pg_wal_replay_pause()")
assert until(lambda: replay.execute("SELECT pg_get_wal_replay_pause_state()").fetchone() == ("paused",), 20)
up.execute("ALTER TABLE prices RENAME TO x; ALTER TABLE staging RENAME TO prices; ALTER TABLE x RENAME TO staging")
pg.stop()
refusal = attempt(db, "CREATE MATERIALIZED VIEW v AS SELECT cents FROM shop.prices")
pg.start()
replay.execute("SELECT pg_wal_replay_resume()")
assert until(lambda: attempt(db, "SELECT cents FROM shop.prices") == [(200,)], 60)
got = refusal or attempt(db, "SELECT cents FROM v")
verdict(got != [(100,)], f"the view has {got}, and its query gives [(200,)]")
