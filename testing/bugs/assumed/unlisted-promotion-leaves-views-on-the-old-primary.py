"""If a standby that Freshet doesn't list is promoted while the old primary goes on answering, views follow the old one as if fresh.

Promise: P67.
Steps: follow a primary alone. Promote its standby, and write a row there. Read a view in BEGIN READ ONLY, which takes a fresh moment.
Expected: the row, or a wait. Got: the old primary's rows.
Cause: a promotion writes only to the promoted server. journal/postgres-unfixable.md shows that no other can tell it from a crash.
"""

import time

from harness import PORT, Cluster, Postgres, attempt, follow, verdict

primary = Postgres()
primary.connect().execute("CREATE TABLE t (id int PRIMARY KEY); CREATE PUBLICATION p FOR ALL TABLES")
heir = Postgres("heir", PORT + 1001, copy_of=primary)
db = Cluster("--sources", "", "--workers", "1", memory_mb=4000).connect()
follow(db, "s", primary)
db.execute("CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM s.t")
assert attempt(db, "TABLE v") == [(0,)]
heir.tool("pg_ctl", "-D", heir.dir, "-w", "promote")
heir.connect().execute("INSERT INTO t VALUES (1)")
time.sleep(3)
db.execute("SET statement_timeout = '10s'; BEGIN READ ONLY")
answer = attempt(db, "TABLE v")
verdict(answer != [(0,)], f"the new primary has 1 row, and a fresh moment has {answer}")
