"""Long after a failover has stopped a source, a gateway's first read under freshet.min_frontier answers without the write whose position it was given.

Promise: P222, P23; docs/guides/postgres.md, "Once Freshet has seen that, a read under such a position waits until its view is in the new history".
Steps: a standby that lacks the last commit is promoted, and the source stops and asks for RESYNC. The application inserts a row on the new primary.
Ten seconds later it reads a view under that commit's position, on new connections to gateway-2, which has been up all the time.
Expected: each read waits, and times out. Got: the first answers at once with the erased history's rows, and without the new one.
Cause: Cluster.capture makes a source's CaptureClient at its first use, and Cluster.minFrontier asks it for surelyPast before it has heard any leader.
So that happens once for each of a gateway's Clusters, and again after each restart. 0.4.0 answered every such read.
Control: each connection reads freshet.sources first.
"""

import os
import time

from harness import PORT, Cluster, Postgres, attempt, until, verdict

primary = Postgres()
app = primary.connect()
app.execute("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1); CREATE PUBLICATION p FOR ALL TABLES")
ahead, heir = Postgres("ahead", PORT + 1001, copy_of=primary), Postgres("heir", PORT + 1002, copy_of=primary)
cluster = Cluster("--sources", "s", "--workers", "1", memory_mb=4000)
db = cluster.connect()
servers = f"primary '{primary.url}', standby '{ahead.url}', standby '{heir.url}'"
db.execute(f"CREATE SOURCE a FROM POSTGRES ({servers}, publication 'p')")
db.execute("CREATE MATERIALIZED VIEW v AS SELECT count(*) AS every, count(*) FILTER (WHERE id = 2) AS new FROM a.t")
assert until(lambda: attempt(db, "TABLE v") == [(1, 0)], 60), "the view never came"
time.sleep(5)
heir.stop()
app.execute("INSERT INTO t SELECT generate_series(101, 5100)")
assert until(lambda: attempt(db, "TABLE v") == [(5001, 0)], 90), "the last commit never came"
primary.stop("immediate")
ahead.stop("immediate")
heir.start()
heir.tool("pg_ctl", "-D", heir.dir, "-w", "promote")
STATE = "SELECT waiting_for FROM freshet.sources"
assert until(lambda: "RESYNC" in str(attempt(db, STATE)), 90), "the source never stopped"
app = heir.connect()
app.execute("INSERT INTO t VALUES (2)")
written = app.execute("SELECT pg_current_wal_insert_lsn() - '0/0'").fetchone()[0]
time.sleep(10)

answers = []
for _ in range(6):
    reader = cluster.connect(2)
    if os.environ.get("BUG_CONTROL"):
        reader.execute(STATE)
        time.sleep(1)
    reader.execute(f"SET statement_timeout = '2s'; SET freshet.min_frontier = 'a:{written}'")
    answers.append(attempt(reader, "TABLE v")[:5])
verdict([(5001, 0)] not in answers, f"PostgreSQL has [(2, 1)], and reads under a:{written} gave {answers}")
