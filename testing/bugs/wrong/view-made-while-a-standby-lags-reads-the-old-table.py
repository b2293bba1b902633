"""A view that is created after a table swap has committed, while the standby is behind, reads the old table for good.

Promise: P26 (a new view holds every commit acknowledged before it was created), P23 (min_frontier), P69, P67 (through standby lag).
  select-after-a-rename-reads-the-old-table is fixed only while the source keeps up.
Steps: the standby replays 8 s late (recovery_min_apply_delay). A migration swaps prices and staging by renaming, and commits. The deploy script
  then sets freshet.min_frontier to that commit and runs CREATE MATERIALIZED VIEW v AS SELECT cents FROM shop.prices. The lag ends.
Expected: CREATE waits, or fails, or the view reads the table that was called prices when it was created.
Got: CREATE succeeds at once. The view shows the table that is now called staging, at every later frontier, while its own query gives the other.
Cause: gateway/session/FollowedNames.java, reach(): `covers(wanted.restrict(moment.frontier().sources()))` is true for a moment that lacks
  the source, so checkNewViews compares the names with a catalog from before the commit, and the view then "follows the renaming".
Control, in this script: the same with no lag is right.
"""

import time

from harness import PORT, Cluster, Postgres, attempt, follow, verdict, wal_position

pg = Postgres()
up = pg.connect(prepare_threshold=None)
up.execute("""CREATE TABLE prices (id int PRIMARY KEY, cents int); INSERT INTO prices VALUES (1, 100);
    CREATE TABLE staging (LIKE prices INCLUDING ALL); INSERT INTO staging VALUES (1, 200); CREATE PUBLICATION p FOR ALL TABLES""")
standby = Postgres("standby", port=PORT + 1001, copy_of=pg)
cluster = Cluster("--sources", "", "--workers", "2", memory_mb=4000)
db = cluster.connect(prepare_threshold=None)
follow(db, "shop", pg, standby)
db.execute("SET statement_timeout = '60s'")
db.execute("SELECT * FROM shop.prices")


def delay(seconds):
    with standby.connect() as admin:
        admin.execute(f"ALTER SYSTEM SET recovery_min_apply_delay = '{seconds}s'")
        admin.execute("SELECT pg_reload_conf()")
    time.sleep(1)


def commit(sql):
    up.execute(sql)
    position = wal_position(up)
    db.execute(f"SET freshet.min_frontier = 'shop:{position}'")


def trial(view, lag):
    """Says what is wrong, if anything."""
    delay(lag)
    commit("ALTER TABLE prices RENAME TO x; ALTER TABLE staging RENAME TO prices; ALTER TABLE x RENAME TO staging")
    began = time.monotonic()
    refusal = attempt(db, f"CREATE MATERIALIZED VIEW {view} AS SELECT cents FROM shop.prices")
    took = time.monotonic() - began
    delay(0)
    time.sleep(3)
    commit("UPDATE prices SET cents = cents + 1")
    wanted = up.execute("SELECT cents FROM prices").fetchall()
    assert attempt(db, "SELECT cents FROM shop.prices") == wanted
    got = refusal or attempt(db, f"SELECT cents FROM {view}")
    print(f"lag {lag} s: CREATE took {took:.1f} s, the view has {got}, and its query gives {wanted}")
    return None if isinstance(got, str) or got == wanted else f"the view has {got}, and its query gives {wanted}"


assert not trial("control", 0), "the control is wrong"
wrong = [found for turn in range(3) if (found := trial(f"v{turn}", 8))]
verdict(not wrong, f"{len(wrong)} of 3 views are wrong {wrong[:1]}")
