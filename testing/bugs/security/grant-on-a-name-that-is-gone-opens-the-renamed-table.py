"""While the standby lags, a GRANT or a new view on a name that the primary no longer has takes the table that had it. The primary is up.

Promise: P26, docs/reference/postgres-sources.md: "A new view or a GRANT goes by the primary's present names, and waits for a standby that has yet to replay a change to them."
Steps: the standby is 6 s behind. Rename accounts to archive. GRANT SELECT ON shop.accounts, and create a view of it.
Expected: 42P01 for both, as with no lag. Got: both succeed at once. The role reads shop.archive, and the view follows it.
Cause: new in d03bcb31, by reading. PostgresSources.differs (line 171) is true only if another published table has the name by now.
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
db.execute("CREATE ROLE r LOGIN PASSWORD 'pw'")
lag()
up.execute("ALTER TABLE accounts RENAME TO archive")
grant = attempt(db, "GRANT SELECT ON shop.accounts TO r")
create = attempt(db, "CREATE MATERIALIZED VIEW v AS SELECT id FROM shop.accounts")
assert until(lambda: isinstance(fresh("TABLE shop.archive"), list), 30)
read = attempt(cluster.connect(user="r", password="pw"), "TABLE shop.archive")
verdict(
    "42501" in read and "42P01" in create, f"GRANT gave {grant}, CREATE {create}, and the role's read of archive {read}"
)
