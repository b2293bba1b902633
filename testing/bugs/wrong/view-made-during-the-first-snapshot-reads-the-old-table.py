"""A view that is created after a table swap, before its source's first snapshot on a standby that is behind, reads the old table for good.

Promise: P26 and P69.
Steps: the source is created while a transaction keeps its snapshot from starting. The standby delays its commits by 6 s. That transaction ends, and
  3 s later a migration swaps prices and staging by renaming. A view of prices is created. So the snapshot has the names from before the swap.
Expected: CREATE waits or fails, or the view has what its query gives. Got: it shows the table that is now called staging.
"""

import time

from harness import PORT, Cluster, Postgres, attempt, follow, until, verdict

pg = Postgres()
up = pg.connect()
up.execute("""CREATE TABLE prices (id int PRIMARY KEY, cents int); INSERT INTO prices VALUES (1, 100);
    CREATE TABLE staging (LIKE prices INCLUDING ALL); INSERT INTO staging VALUES (1, 200); CREATE PUBLICATION p FOR ALL TABLES""")
standby = Postgres("standby", port=PORT + 1001, copy_of=pg)
db = Cluster("--sources", "", "--workers", "1", memory_mb=3000).connect(prepare_threshold=None)
running = pg.connect()
running.execute("BEGIN; SELECT pg_current_xact_id(); SELECT pg_log_standby_snapshot()")
follow(db, "shop", pg, standby)
db.execute("SET statement_timeout = '40s'")
admin = standby.connect()
admin.execute("ALTER SYSTEM SET recovery_min_apply_delay = '6s'")
admin.execute("SELECT pg_reload_conf()")
time.sleep(2)
running.execute("COMMIT")
up.execute("SELECT pg_log_standby_snapshot()")
time.sleep(3)
up.execute("ALTER TABLE prices RENAME TO x; ALTER TABLE staging RENAME TO prices; ALTER TABLE x RENAME TO staging")
refusal = attempt(db, "CREATE MATERIALIZED VIEW v AS SELECT cents FROM shop.prices")
assert until(lambda: attempt(db, "SELECT cents FROM shop.prices") == [(200,)], 60)
got = refusal or attempt(db, "SELECT cents FROM v")
verdict(got != [(100,)], f"the view has {got}, and its query gives [(200,)]")
