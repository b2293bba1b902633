"""A table that is copied from a standby, as that catches up after its primary's crash, lacks rows for good, and the source says `streaming`.

Promise: a view equals a full recomputation (promise 2); "The primary or the standby restarts: Decoding goes on" (docs/reference/postgres-sources.md).
Steps: a table with no key has 300 equal rows. DDL has it copied afresh, and the copy takes its snapshot and waits for a lock. The primary crashes, which
  forgets the standby's feedback. Before the standby is back, 100 rows are deleted and vacuumed. (Ordinary pruning under load did the same.)
Expected: 200 rows.
Got: 100. The standby replays the vacuum before the new slot exports its older snapshot, and PostgreSQL sees no conflict. So the copy lacks the 100 rows,
  and their deletes then take 100 of their equals. With 100 inserts in place of the deletes, the vacuum makes them visible to the snapshot, and they count twice.
"""

import time

from harness import PORT, Cluster, Postgres, attempt, follow, until, verdict

pg = Postgres()
up = pg.connect()
up.execute(
    "CREATE TABLE ticks (kind int); ALTER TABLE ticks REPLICA IDENTITY FULL; INSERT INTO ticks SELECT 1 FROM generate_series(1, 300)"
)
up.execute("CREATE PUBLICATION p FOR TABLE ticks")
# By default it tries again after 5 s, which a busy machine may need for the steps.
standby = Postgres(
    "standby", PORT + 1001, copy_of=pg, settings=("wal_retrieve_retry_interval=15s", "max_standby_streaming_delay=0")
)
db = Cluster("--sources", "", "--workers", "2").connect()
follow(db, "shop", pg, standby)
db.execute("CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM shop.ticks")
assert db.execute("SELECT * FROM v").fetchall() == [(300,)]

running, watcher = pg.connect(), standby.connect()
running.execute("BEGIN; ALTER TABLE ticks ADD note text; COMMIT; BEGIN; LOCK ticks")
up.execute("SELECT pg_logical_emit_message(true, 'flush', '')")
PINNED = "SELECT 1 FROM pg_stat_activity WHERE application_name = 'freshet' AND backend_xmin IS NOT NULL AND xact_start < now() - interval '1 s'"
making = until(lambda: attempt(watcher, PINNED), 30)
assert making, "no copy began"
time.sleep(1)

pg.stop("immediate")
pg.start()
up = pg.connect()
up.execute("SELECT pg_log_standby_snapshot()")
up.execute("DELETE FROM ticks WHERE ctid IN (SELECT ctid FROM ticks LIMIT 100)")
up.execute("VACUUM (TRUNCATE false) ticks")
up.execute("SELECT pg_logical_emit_message(true, 'flush', '')")
end, position = up.execute("SELECT pg_current_wal_lsn(), pg_current_wal_lsn() - '0/0'").fetchone()

until(lambda: attempt(watcher, f"SELECT 1 WHERE pg_last_wal_replay_lsn() >= '{end}'"), 45)

db.execute(f"SET statement_timeout = '90s'; SET freshet.min_frontier = 'shop:{position}'")
shown = attempt(db, "SELECT * FROM v")
verdict(
    shown == [(200,)],
    f"the view has {shown}, and PostgreSQL 200; the source is {attempt(db, 'SELECT state FROM freshet.sources')}",
)
