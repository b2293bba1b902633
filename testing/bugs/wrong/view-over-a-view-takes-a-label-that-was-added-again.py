"""While the standby lags, a new view over a view takes the old label, for good, if a label was renamed and its name added again.

Promise: P26, P69, docs/reference/postgres-sources.md: a new view "goes by the primary's present names, and waits for a standby that has yet to replay a change to them".
Steps: the standby is 6 s behind. Rename the label 'pro' to 'legacy', and ADD VALUE 'pro'. Create a view WHERE plan = 'pro' over a view of that table.
Expected: CREATE waits, and the view has the new 'pro' row, 3. Got: it returns in 1 s, and the view has the 'legacy' row, 2, where its query gives 3.
Cause: new in d03bcb31, by reading. PostgresSources.isRelabelled (line 184) drops the present labels that the old type lacks, so (free, legacy, pro) passes for (free, pro).
It compares the labels' text and not their oids. Before, any difference of the type waited.
Control: CONTROL=1 has no lag.
"""

import os
import threading
import time

from harness import PORT, Cluster, Postgres, attempt, follow, until, verdict, wal_position

pg = Postgres()
up = pg.connect(prepare_threshold=None)
up.execute("""CREATE TYPE plan AS ENUM ('free', 'pro'); CREATE TABLE accounts (id int PRIMARY KEY, plan plan);
    INSERT INTO accounts VALUES (1, 'free'), (2, 'pro');
    CREATE TABLE other (id serial PRIMARY KEY); CREATE PUBLICATION p FOR ALL TABLES""")
standby = Postgres("standby", port=PORT + 1001, copy_of=pg)
cluster = Cluster("--sources", "", "--workers", "1", memory_mb=3000)
db = cluster.connect(prepare_threshold=None)
follow(db, "shop", pg, standby)
db.execute("SET statement_timeout = '40s'")


def fresh(sql):
    up.execute("INSERT INTO other DEFAULT VALUES; SELECT pg_log_standby_snapshot()")
    position = wal_position(up)
    db.execute(f"SET freshet.min_frontier = 'shop:{position}'")
    rows = attempt(db, sql)
    db.execute("RESET freshet.min_frontier")
    return rows


def lag():
    if not os.environ.get("CONTROL"):
        admin = standby.connect()
        admin.execute("SELECT pg_wal_replay_pause()")
        time.sleep(0.3)
        threading.Timer(6, admin.execute, ["SELECT pg_wal_replay_resume()"]).start()


assert until(lambda: isinstance(fresh("TABLE shop.other"), list), 60)
db.execute("CREATE MATERIALIZED VIEW base AS SELECT id, plan FROM shop.accounts")
assert len(fresh("TABLE base")) == 2
QUERY = "SELECT id FROM base WHERE plan = 'pro'"
lag()
up.execute("ALTER TYPE plan RENAME VALUE 'pro' TO 'legacy'; ALTER TYPE plan ADD VALUE 'pro'")
up.execute("INSERT INTO accounts VALUES (3, 'pro')")
db.execute(f"CREATE MATERIALIZED VIEW v AS {QUERY}")
assert until(lambda: fresh(QUERY) == [(3,)], 30)
time.sleep(3)
got = fresh("TABLE v")
verdict(got == [(3,)], f"the view has {got}, and its query gives {fresh(QUERY)}")
