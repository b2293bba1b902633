"""REVOKE ... ON ALL TABLES IN SCHEMA waits for as long as the standby is down, once any one table has been dropped in PostgreSQL.

Promise: P76 (REVOKE, through any fault), and the release, in which it returned at once.
Steps: follow two tables through a standby, and grant both. Stop the standby. DROP TABLE scratch on the primary. REVOKE SELECT ON ALL TABLES IN SCHEMA shop.
Expected: it returns. It names no table, so no name can be stale. Got: 57014 after its 15 s, and the role keeps its grants.
Cause: FollowedNames.checkTables checks every relation of SetPrivileges, also those that AccessBinder.relationsIn made from the schema. A renaming would do the same.
Control: CONTROL=1 drops nothing.
"""

import os
import time

from harness import PORT, Cluster, Postgres, attempt, follow, until, verdict

pg = Postgres()
up = pg.connect()
up.execute(
    """CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1); CREATE TABLE scratch (id int PRIMARY KEY); CREATE PUBLICATION p FOR ALL TABLES"""
)
standby = Postgres("standby", PORT + 1001, copy_of=pg)
cluster = Cluster("--sources", "", "--workers", "1", memory_mb=3000)
db = cluster.connect()
follow(db, "shop", pg, standby)
db.execute("CREATE MATERIALIZED VIEW v AS SELECT id FROM shop.t")
db.execute("SET statement_timeout = '15s'")
assert until(lambda: up.execute("SELECT pg_log_standby_snapshot()") and attempt(db, "TABLE v") == [(1,)], 90)
db.execute("CREATE ROLE r LOGIN PASSWORD 'pw'")
db.execute("GRANT SELECT ON ALL TABLES IN SCHEMA shop TO r")
reader = cluster.connect(2, "r", "pw")
reader.execute("SET statement_timeout = '5s'")
standby.stop()
time.sleep(3)
if not os.environ.get("CONTROL"):
    up.execute("DROP TABLE scratch")
answer = attempt(db, "REVOKE SELECT ON ALL TABLES IN SCHEMA shop FROM r")
verdict(answer == [], f"REVOKE gave {answer or 'no error'}; the role's read gives {attempt(reader, 'TABLE shop.t')}")
