"""A restore from a file copy that erases shown DDL goes unnoticed, if Freshet goes on from a standby that has not restarted.

Promise: docs/operations/postgres-failover.md, Faults: "A failover or restore erases commits that Freshet has taken, DDL included: the source stops".
Steps: a primary and two standbys. Standby two loses its link, but keeps running. The primary's files are copied. A partition with 1,000 rows
  is attached, and the view shows them. The primary and standby one die. The primary is restored from the copy and passes the old position
  before Freshet reaches it. Standby two follows it again.
Expected: `stopped`, and the view stands at 1002. Got: `streaming`, and the view falls to 3.
"""

import shutil
import subprocess
import time

import psycopg
from harness import PORT, SCRATCH, Cluster, Postgres, attempt, until, verdict

pg = Postgres()
up = pg.connect()
up.execute("""CREATE TABLE sales (id int PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE s1 PARTITION OF sales FOR VALUES FROM (0) TO (5000);
    INSERT INTO sales VALUES (1); CREATE TABLE other (x text); CREATE PUBLICATION p FOR TABLE sales""")
one, two = Postgres("one", PORT + 1001, copy_of=pg), Postgres("two", PORT + 1002, copy_of=pg)
c = Cluster("--sources", "", "--workers", "2", memory_mb=4000)
db = c.connect()
db.execute(
    f"CREATE SOURCE shop FROM POSTGRES (primary '{pg.url}', standby '{one.url}', standby '{two.url}', publication 'p')"
)
db.execute("CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM shop.sales; SET statement_timeout = '60s'")
assert db.execute("SELECT * FROM v").fetchall() == [(1,)]
up.execute("INSERT INTO sales VALUES (2)")
for standby in (one, two):
    assert until(
        lambda standby=standby: (
            standby.connect().execute("SELECT FROM pg_replication_slots WHERE confirmed_flush_lsn IS NOT NULL").rowcount
        ),
        60,
    )
time.sleep(7)
# The second standby loses its link to the primary, and keeps running.
sb = two.connect()
link = sb.execute("SHOW primary_conninfo").fetchone()[0]


def set_link(to):
    sb.execute(psycopg.sql.SQL("ALTER SYSTEM SET primary_conninfo = {}").format(to))
    sb.execute("SELECT pg_reload_conf()")


set_link("")
time.sleep(1)
pg.stop()
subprocess.run(["cp", "-a", pg.dir, SCRATCH / "saved"], check=True)
pg.start()
up = pg.connect()
up.execute("CREATE TABLE s2 (id int PRIMARY KEY); INSERT INTO s2 SELECT generate_series(5001, 6000)")
up.execute("ALTER TABLE sales ATTACH PARTITION s2 FOR VALUES FROM (5000) TO (9000)")
assert until(lambda: attempt(db, "SELECT * FROM v") == [(1002,)], 90)
pg.stop("immediate")
one.stop("immediate")
shutil.rmtree(pg.dir)
subprocess.run(["cp", "-a", SCRATCH / "saved", pg.dir], check=True)
# The restored server takes writes before Freshet can reach it.
pg.port += 5
pg.start()
pg.connect().execute("INSERT INTO other SELECT md5(g::text) FROM generate_series(1, 50000) g")
pg.stop()
pg.port -= 5
pg.start()
up = pg.connect()
up.execute("INSERT INTO other SELECT md5(g::text) FROM generate_series(1, 50000) g; INSERT INTO sales VALUES (3)")
set_link(link)
db.execute("SET statement_timeout = '3s'")
moved = until(lambda: attempt(db, "SELECT * FROM v") == [(3,)], 25)
source = attempt(db, "SELECT state, waiting_for FROM freshet.sources")
verdict(
    not moved and source[0][0] == "stopped",
    f"the view showed 1002 rows and now {attempt(db, 'SELECT * FROM v')}; the source is {source}",
)
