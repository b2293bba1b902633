"""REVOKE on a followed table waits for as long as the standby is down, once a column has been added to that table in PostgreSQL.

Promise: P76 (REVOKE applies to open sessions, through any fault), and the release, in which it returned at once.
Steps: follow a table through a standby, and grant it. Stop the standby. ADD COLUMN on the primary. REVOKE, with a statement_timeout of 15 s.
Expected: it returns. The table has the same name and oid, so there is no doubt which one is meant.
Got: 57014, and the role keeps its grant. FollowedNames.catchUp waits if PostgresSources.hasAltered, which compares the columns too.
With CONTROL=1 no column is added, and it returns in 0.1 s.
"""

import os
import time

from harness import PORT, Cluster, Postgres, attempt, follow, until, verdict

pg = Postgres()
up = pg.connect()
up.execute("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1); CREATE PUBLICATION p FOR TABLE t")
standby = Postgres("standby", PORT + 1001, copy_of=pg)
cluster = Cluster("--sources", "", "--workers", "1", memory_mb=3000)
db = cluster.connect()
follow(db, "shop", pg, standby)
db.execute("CREATE MATERIALIZED VIEW v AS SELECT id FROM shop.t")
db.execute("SET statement_timeout = '15s'")
assert until(lambda: up.execute("SELECT pg_log_standby_snapshot()") and attempt(db, "TABLE v") == [(1,)], 60)
db.execute("CREATE ROLE r LOGIN PASSWORD 'pw'")
db.execute("GRANT SELECT ON shop.t TO r")
reader = cluster.connect(2, "r", "pw")
reader.execute("SET statement_timeout = '5s'")
standby.stop()
time.sleep(3)
if not os.environ.get("CONTROL"):
    up.execute("ALTER TABLE t ADD COLUMN note text")
began = time.monotonic()
answer = attempt(db, "REVOKE SELECT ON shop.t FROM r")
took = time.monotonic() - began
verdict(
    answer == [],
    f"REVOKE gave {answer} after {took:.1f} s; the role's read gives {attempt(reader, 'SELECT id FROM shop.t')}",
)
