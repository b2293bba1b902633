"""Once a source has had a RESYNC, CREATE MATERIALIZED VIEW hangs whenever its standby is down or behind, though nothing was altered.

Promise: P26 (views that are created while their source is cut off make their first read wait, not the statement); FollowedNames.catchUp: "waited for only if the session asks
  for that, or its primary has other names for these tables".
Steps: ALTER SOURCE RESYNC, and wait until it streams again. Stop the standby. Create a view. No DDL is ever run upstream.
Expected: CREATE returns at once, as it does without the RESYNC (0.1 s). Got: it waits until its statement_timeout of 15 s.
  So does a REVOKE on the source's table, so access can't be taken away meanwhile.
Cause: postgres/PostgresSources.java, hasAltered, compares identities with those of Schema.first, which are made from the present count of resyncs and no salt. Tables keep
  their earlier identities through a RESYNC (Schema.byName), so none ever matches again. By reading, the same holds for salted sources, and after an upgrade from 0.1.0.
Control: CONTROL=1 leaves out the RESYNC, and passes.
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


if not CONTROL:
    db.execute("ALTER SOURCE shop RESYNC")
    time.sleep(3)
fresh("SELECT * FROM shop.other")
assert until(lambda: state() == "streaming", 40)
assert fresh("SELECT cents FROM shop.prices") == [(100,)]
db.execute("CREATE ROLE analyst; GRANT SELECT ON shop.prices TO analyst")
standby.stop()
time.sleep(2)
db.execute("SET statement_timeout = '15s'")
create = attempt(db, "CREATE MATERIALIZED VIEW v AS SELECT cents FROM shop.prices")
revoke = attempt(db, "REVOKE SELECT ON shop.prices FROM analyst")
verdict(not create and not revoke, f"CREATE gave {create or 'no error'}, and REVOKE {revoke or 'no error'}")
