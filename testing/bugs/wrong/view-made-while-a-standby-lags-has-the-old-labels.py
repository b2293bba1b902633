"""A view that is created after enum labels were renamed, while the standby is behind, means the old labels for good.

Promise: P69, P26, P67 (through standby lag).
Steps: the standby replays 6 s late. A migration renames the label 'pro' to 'legacy' and 'team' to 'pro', and commits. Then a view WHERE plan = 'pro' is created.
Expected: CREATE waits or fails, or the view has the rows that are 'pro' now, as it does after a swap of tables.
Got: CREATE succeeds at once. The view has the 'legacy' rows at every later frontier, while its own query gives the others.
Cause: postgres/PostgresSources.java, hasAltered: Names compares the names of tables and columns with the primary's, but not the labels (nor the enums that casts name).
Control: CONTROL=1 has no lag, and passes.
"""

import os
import time

from harness import PORT, Cluster, Postgres, attempt, follow, verdict, wal_position

CONTROL = os.environ.get("CONTROL")
pg = Postgres()
up = pg.connect(prepare_threshold=None)
up.execute("""CREATE TYPE plan AS ENUM ('pro', 'team'); CREATE TABLE accounts (id int PRIMARY KEY, plan plan);
    INSERT INTO accounts VALUES (1, 'pro'), (2, 'team');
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


def delay(seconds):
    with standby.connect() as admin:
        admin.execute(f"ALTER SYSTEM SET recovery_min_apply_delay = '{seconds}s'")
        admin.execute("SELECT pg_reload_conf()")
    time.sleep(1)


QUERY = "SELECT id FROM shop.accounts WHERE plan = 'pro'"
delay(0 if CONTROL else 6)
up.execute("ALTER TYPE plan RENAME VALUE 'pro' TO 'legacy'; ALTER TYPE plan RENAME VALUE 'team' TO 'pro'")
refusal = attempt(db, f"CREATE MATERIALIZED VIEW v AS {QUERY}")
delay(0)
fresh("SELECT * FROM shop.other")
time.sleep(3)
got, wanted = refusal or fresh("SELECT * FROM v"), fresh(QUERY)
assert wanted == up.execute(QUERY.replace("shop.", "")).fetchall(), wanted
verdict(isinstance(got, str) or got == wanted, f"the view has {got}, and its query gives {wanted}")
