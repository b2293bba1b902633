"""A restore that erases a shown commit doesn't stop the source, if a standby that lagged follows it and the evidence is gone.

Promise: P68; docs/operations/postgres-failover.md, Faults: "A failover or restore erases commits that Freshet has taken, DDL included: the source stops".
Steps: a primary and two standbys. Standby two loses its link, but keeps running. The primary's files are copied. Row 2 is written, and the
  view shows it. While Freshet is down, standby one dies, the primary is restored from the copy, and standby two follows it with no restart.
  Freshet's slots are dropped, and both servers recycle the log of row 2. With CONTROL set, standby two is restarted as well.
Expected: `stopped`, until RESYNC. Got: the control is. Otherwise a new snapshot is taken, row 2 leaves the view, and the state is `streaming`.
"""

import os
import shutil
import subprocess
import time

import psycopg
from harness import PORT, SCRATCH, Cluster, Postgres, attempt, until, verdict

pg = Postgres()
up = pg.connect()
up.execute("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (0); CREATE PUBLICATION p FOR TABLE t")
one, two = Postgres("one", PORT + 1001, copy_of=pg), Postgres("two", PORT + 1002, copy_of=pg)
cluster = Cluster("--sources", "", "--workers", "2", "--set", "postgres.slot_patience_seconds=5", memory_mb=4000)
db = cluster.connect()
db.execute(
    f"CREATE SOURCE shop FROM POSTGRES (primary '{pg.url}', standby '{one.url}', standby '{two.url}', publication 'p')"
)
db.execute("CREATE MATERIALIZED VIEW v AS SELECT * FROM shop.t; SET statement_timeout = '60s'")
ROWS = "SELECT * FROM v ORDER BY id"
assert attempt(db, ROWS) == [(0,)]
up.execute("INSERT INTO t VALUES (1)")
SLOTS = "SELECT FROM pg_replication_slots WHERE confirmed_flush_lsn IS NOT NULL"
assert until(lambda: all(standby.connect().execute(SLOTS).rowcount for standby in (one, two)), 60)
time.sleep(7)
lagging = two.connect()
link = lagging.execute("SHOW primary_conninfo").fetchone()[0]


def set_link(to):
    lagging.execute(psycopg.sql.SQL("ALTER SYSTEM SET primary_conninfo = {}").format(to))
    lagging.execute("SELECT pg_reload_conf()")


set_link("")
time.sleep(1)
pg.stop()
subprocess.run(["cp", "-a", pg.dir, SCRATCH / "saved"], check=True)
pg.start()
up = pg.connect()
up.execute("INSERT INTO t VALUES (2)")
(log_file,) = up.execute("SELECT pg_walfile_name(pg_current_wal_lsn())").fetchone()
assert until(lambda: attempt(db, ROWS) == [(0,), (1,), (2,)], 60)
cluster.down()
pg.stop("immediate")
one.stop("immediate")
shutil.rmtree(pg.dir)
subprocess.run(["cp", "-a", SCRATCH / "saved", pg.dir], check=True)
pg.start()
up = pg.connect()
for server in (up, lagging):
    server.execute("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name <> 'two'")
up.execute("INSERT INTO t VALUES (3)")
set_link(link)


def recycled():
    up.execute("SELECT pg_switch_wal()")
    for server in (up, lagging):
        server.execute("CHECKPOINT")
    return not any((server.dir / "pg_wal" / log_file).exists() for server in (pg, two))


assert until(recycled, 30), "the log was not recycled"
if os.environ.get("CONTROL"):
    two.stop()
    two.start()
cluster.up()
db = cluster.connect()
db.execute("SET statement_timeout = '3s'")
STATE = "SELECT state, waiting_for FROM freshet.sources"
assert until(lambda: attempt(db, ROWS) == [(0,), (1,), (3,)] or attempt(db, STATE)[0][0] == "stopped", 90), attempt(
    db, STATE
)
rows, source = attempt(db, ROWS), attempt(db, STATE)
verdict(
    rows != [(0,), (1,), (3,)] and source[0][0] == "stopped",
    f"the view showed rows 0, 1 and 2, and now {rows}; the source is {source}",
)
