"""A failover that erases a commit whose rows came by a copy (ATTACH PARTITION here) doesn't stop the source: shown rows vanish with no word.

Promise: P68, "If a failover or restore erases commits that were taken, the source stops and says so, until RESYNC" (docs/guides/postgres.md, Faults).
Steps: a primary and two standbys, all listed. Standby two is stopped. A loaded table of 1,000 rows is attached as a partition, and the view
  shows them. The primary and standby one die; two starts, is promoted and takes writes.
Expected: state `stopped`, and the view stands at 1001 until RESYNC. Got: state `streaming`, and the view falls to 2.
"""

import time

from harness import PORT, Cluster, Postgres, attempt, until, verdict

pg = Postgres()
up = pg.connect()
up.execute("""
    CREATE TABLE sales (id int PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE s1 PARTITION OF sales FOR VALUES FROM (0) TO (5000);
    INSERT INTO sales VALUES (1); CREATE TABLE other (x text); CREATE PUBLICATION p FOR TABLE sales""")
one, two = Postgres("one", PORT + 1001, copy_of=pg), Postgres("two", PORT + 1002, copy_of=pg)
db = Cluster("--sources", "", "--workers", "2").connect()
db.execute(
    f"CREATE SOURCE shop FROM POSTGRES (primary '{pg.url}', standby '{one.url}', standby '{two.url}', publication 'p')"
)
db.execute("CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM shop.sales; SET statement_timeout = '90s'")
assert db.execute("SELECT * FROM v").fetchall() == [(1,)]
for standby in (one, two):
    assert until(
        lambda standby=standby: (
            standby.connect().execute("SELECT FROM pg_replication_slots WHERE confirmed_flush_lsn IS NOT NULL").rowcount
        ),
        60,
    )
time.sleep(2)
two.stop()
up.execute("CREATE TABLE s2 (id int PRIMARY KEY); INSERT INTO s2 SELECT generate_series(5001, 6000)")
up.execute("ALTER TABLE sales ATTACH PARTITION s2 FOR VALUES FROM (5000) TO (9000)")
assert until(lambda: attempt(db, "SELECT * FROM v") == [(1001,)], 90)
pg.stop("immediate")
one.stop("immediate")
two.start()
new = two.connect()
new.execute("SELECT pg_promote()")
new.execute("INSERT INTO other SELECT md5(g::text) FROM generate_series(1, 50000) g; INSERT INTO sales VALUES (2)")
moved = until(lambda: attempt(db, "SELECT * FROM v") != [(1001,)], 30)
source = attempt(db, "SELECT state, waiting_for FROM freshet.sources")
verdict(
    not moved and source[0][0] == "stopped",
    f"the view showed 1001 rows and now {attempt(db, 'SELECT * FROM v')}; the source is {source}",
)
