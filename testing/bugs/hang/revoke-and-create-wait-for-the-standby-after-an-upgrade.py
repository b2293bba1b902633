"""After an upgrade from the release, every CREATE VIEW, GRANT and REVOKE on a followed table waits while the standby is down. Nothing was altered.

Promise: P76 (REVOKE, through any fault), P26 (a view over a source that is cut off makes its first read wait, not the statement). In the release each returns at once.
Steps: the release follows a table through a standby. Stop the cluster and the standby. Start this build. REVOKE, and CREATE MATERIALIZED VIEW.
Expected: both return. Got: both 57014 after their 15 s, and the role keeps its grant.
Cause: PostgresSources.hasItsName wants now.sqlName().equals(table.sqlName()), and the release's tables have no sqlName (null) until the source is decoded again.
Control: CONTROL=1 stops the standby only once this build has read it.
RELEASE_LAUNCHER is the `freshet` of a built checkout of 0.2.0. Without it, one is made.
"""

import os
import subprocess
import time

from harness import PORT, SCRATCH, Cluster, Postgres, attempt, until, verdict

pg = Postgres()
up = pg.connect()
up.execute("""CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1); CREATE PUBLICATION p FOR TABLE t""")
standby = Postgres("standby", PORT + 1001, copy_of=pg)
old = os.environ.get("RELEASE_LAUNCHER")
if not old:
    subprocess.run(f"git clone -q . {SCRATCH}/old && git -C {SCRATCH}/old checkout -q 6086a119", shell=True, check=True)
    old = f"{SCRATCH}/old/freshet"
cluster = Cluster("--sources", "", "--workers", "1", memory_mb=3000, launcher=old)
db = cluster.connect()
db.execute(f"CREATE SOURCE shop FROM POSTGRES (primary '{pg.url}', standby '{standby.url}', publication 'p')")
db.execute("CREATE MATERIALIZED VIEW v AS SELECT id FROM shop.t")
db.execute("SET statement_timeout = '15s'")
assert until(lambda: up.execute("SELECT pg_log_standby_snapshot()") and attempt(db, "TABLE v") == [(1,)], 90)
db.execute("CREATE ROLE r LOGIN PASSWORD 'pw'")
db.execute("GRANT SELECT ON shop.t TO r")
cluster.down()
if not os.environ.get("CONTROL"):
    standby.stop()
cluster.launcher = "./freshet"
cluster.up()
db = cluster.connect()
db.execute("SET statement_timeout = '15s'")
if os.environ.get("CONTROL"):
    assert until(lambda: attempt(db, "TABLE shop.t") == [(1,)], 60)
    standby.stop()
time.sleep(5)
revoke = attempt(db, "REVOKE SELECT ON shop.t FROM r")
create = attempt(db, "CREATE MATERIALIZED VIEW w AS SELECT id FROM shop.t")
verdict(revoke == create == [], f"REVOKE gave {revoke or 'no error'}, and CREATE {create or 'no error'}")
