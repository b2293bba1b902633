"""CREATE VIEW waits for as long as the standby is down, because a table that it doesn't read has gained a column. The two tables share an enum type.

Promise: P26, docs/guides/postgres.md (it waits only for a change to the names that it goes by), and the release, in which it returned at once.
Steps: t and u each have a column of one enum. Stop the standby. ALTER TABLE u ADD note. CREATE MATERIALIZED VIEW AS SELECT id FROM shop.t.
Expected: it returns. Got: 57014 after its 15 s.
Cause: FollowedNames.tablesOf adds every table that has the enum, and hasAltered compares all their names and columns, where only the labels matter.
Control: CONTROL=1 adds no column.
"""

import os
import time

from harness import PORT, Cluster, Postgres, attempt, follow, until, verdict

pg = Postgres()
up = pg.connect()
up.execute("""CREATE TYPE mood AS ENUM ('a', 'b'); CREATE TABLE t (id int PRIMARY KEY, m mood); INSERT INTO t VALUES (1, 'a');
    CREATE TABLE u (id int PRIMARY KEY, m mood); CREATE PUBLICATION p FOR ALL TABLES""")
standby = Postgres("standby", PORT + 1001, copy_of=pg)
cluster = Cluster("--sources", "", "--workers", "1", memory_mb=3000)
db = cluster.connect()
follow(db, "shop", pg, standby)
db.execute("CREATE MATERIALIZED VIEW v AS SELECT id FROM shop.t")
db.execute("SET statement_timeout = '15s'")
assert until(lambda: up.execute("SELECT pg_log_standby_snapshot()") and attempt(db, "TABLE v") == [(1,)], 90)
db.execute("CREATE ROLE r LOGIN PASSWORD 'pw'")
standby.stop()
time.sleep(3)
if not os.environ.get("CONTROL"):
    up.execute("ALTER TABLE u ADD note text")
answer = attempt(db, "CREATE MATERIALIZED VIEW w AS SELECT id FROM shop.t")
verdict(answer == [], f"CREATE gave {answer or 'no error'}")
