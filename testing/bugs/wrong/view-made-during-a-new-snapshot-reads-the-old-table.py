"""A view that is created after a table swap, while its source takes a new snapshot, reads the old table for good.

Promise: P69, P26, P67 (through lost slots).
Steps: the publication's options are changed (a lost slot should do the same), so a new snapshot begins, and waits for a running transaction. A migration swaps
  prices and staging by renaming, and commits. A view over shop.prices is created. The transaction ends.
Expected: CREATE waits or fails, or the view reads the table that was called prices when it was created.
Got: CREATE succeeds at once. The view shows the table that is now called staging at every later frontier, while its own query gives the other.
Cause: gateway/session/FollowedNames.java, isWithoutMoments, skips the check for SNAPSHOTTING and STOPPED, "in which views go by their last known names". That is so only
  after RESYNC: any other snapshot goes by oid (Snapshot.ledgerFor, Schema.byIdentity). By reading, so does a source that stopped for lack of disk and goes on.
Control: CONTROL=1 leaves the publication alone, and passes.
"""

import os
import time

from harness import PORT, Cluster, Postgres, attempt, follow, until, verdict, wal_position

CONTROL = os.environ.get("CONTROL")
pg = Postgres()
up = pg.connect(prepare_threshold=None)
up.execute("""CREATE TABLE prices (id int PRIMARY KEY, cents int); INSERT INTO prices VALUES (1, 100);
    CREATE TABLE staging (LIKE prices INCLUDING ALL); INSERT INTO staging VALUES (1, 200);
    CREATE TABLE other (id serial PRIMARY KEY); CREATE PUBLICATION p FOR ALL TABLES""")
standby = Postgres("standby", port=PORT + 1001, copy_of=pg)
db = Cluster("--sources", "", "--workers", "2", memory_mb=4000).connect(prepare_threshold=None)
follow(db, "shop", pg, standby)
db.execute("SET statement_timeout = '40s'")
db.execute("SELECT * FROM shop.other")


def state():
    return db.execute("SELECT state FROM freshet.sources").fetchone()[0]


def fresh(sql):
    up.execute("INSERT INTO other DEFAULT VALUES; SELECT pg_log_standby_snapshot()")
    position = wal_position(up)
    db.execute(f"SET freshet.min_frontier = 'shop:{position}'")
    rows = attempt(db, sql)
    db.execute("RESET freshet.min_frontier")
    return rows


QUERY = "SELECT cents FROM shop.prices"
running = pg.connect()
running.execute("SET idle_in_transaction_session_timeout = '12s'")
running.execute("BEGIN; INSERT INTO other DEFAULT VALUES")
if not CONTROL:
    up.execute("ALTER PUBLICATION p SET (publish_via_partition_root)")
    assert until(lambda: state() == "snapshotting", 20)
up.execute("ALTER TABLE prices RENAME TO x; ALTER TABLE staging RENAME TO prices; ALTER TABLE x RENAME TO staging")
refusal = attempt(db, f"CREATE MATERIALIZED VIEW v AS {QUERY}")
running.close()
fresh("SELECT * FROM shop.other")
time.sleep(3)
got, wanted = refusal or fresh("SELECT * FROM v"), fresh(QUERY)
assert wanted == up.execute(QUERY.replace("shop.", "")).fetchall(), wanted
verdict(isinstance(got, str) or got == wanted, f"the view has {got}, and its query gives {wanted}")
