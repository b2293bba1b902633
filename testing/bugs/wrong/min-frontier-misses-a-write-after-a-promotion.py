"""After a promotion that lost no commit, a read under freshet.min_frontier answers at once without the write whose position it was given.

Promise: P222, "pg_current_wal_lsn() after a synchronous commit, given as freshet.min_frontier, reads that write"; P23; P67.
Steps: a primary has two listed standbys. A transaction that never commits writes some log, which only one of them gets. The primary dies, and
the other is promoted. The application inserts a row there, and reads a view with that commit's position as freshet.min_frontier.
Expected: the row, a wait or an error. Got: the view without the row, for every write until the new log has passed the old one's end.
Cause: a frontier is the end of the old primary's log, and not of its last commit. The new timeline uses those LSNs again, and min_frontier
compares bare numbers, even once the source knows that its log was taken back. The same happens while a source is stopped for erased commits.
Control: both standbys get all the log.
"""

import os
import time

from harness import PORT, Cluster, Postgres, attempt, until, verdict, wal_position

primary = Postgres()
app = primary.connect()
app.execute("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1); CREATE PUBLICATION p FOR ALL TABLES")
ahead, heir = Postgres("ahead", PORT + 1001, copy_of=primary), Postgres("heir", PORT + 1002, copy_of=primary)
db = Cluster("--sources", "s", "--workers", "1", memory_mb=4000).connect()
servers = f"primary '{primary.url}', standby '{ahead.url}', standby '{heir.url}'"
db.execute(f"CREATE SOURCE a FROM POSTGRES ({servers}, publication 'p')")
db.execute("CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM a.t")
assert until(lambda: attempt(db, "TABLE v") == [(1,)], 60), "the view never came"
time.sleep(5)
if not os.environ.get("BUG_CONTROL"):
    heir.stop()
app.execute("BEGIN; INSERT INTO t SELECT generate_series(100, 50000)")
end = int(app.execute("SELECT pg_current_wal_insert_lsn() - '0/0'").fetchone()[0])


def position():
    db.execute("TABLE v")
    return int(db.info.parameter_status("freshet.frontier").split(":")[1])


assert until(lambda: position() >= end - 100, 60), "the frontier never passed the open transaction"
primary.stop("immediate")
if not os.environ.get("BUG_CONTROL"):
    heir.start()
heir.tool("pg_ctl", "-D", heir.dir, "-w", "promote")
app = heir.connect()
app.execute("INSERT INTO t VALUES (2)")
written = wal_position(app)
time.sleep(5)
db.execute(f"SET statement_timeout = '20s'; SET freshet.min_frontier = 'a:{written}'")
answer = attempt(db, "TABLE v")
verdict(
    answer != [(1,)],
    f"PostgreSQL has {attempt(app, 'SELECT count(*) FROM t')}, and the view under a:{written} gives {answer}",
)
