"""A promotion that lost no commit stops the source until an operator fills the new primary's log.

Promise: P226, "a listed standby that is promoted becomes the primary, with no statement and no new snapshot"; P67; P44. The manual has
promotions among the faults that pass by themselves, and stops a source only if it may lack commits that views have shown.
Steps: a primary has two listed standbys. A transaction that never commits writes some log, which only one of them gets. The primary dies, and
the other is promoted. The application inserts a row there.
Expected: the view has the row. Got: the source is stopped, and asks for pg_switch_wal(), which takes a superuser and is not in the manual.
It goes on, with a new snapshot, only when the new log has passed the old one's end.
Cause: a frontier is the end of the old primary's log, and not of its last commit, and positions are bare LSNs with no timeline or offset.
Control: both standbys get all the log.
"""

import os
import time

from harness import PORT, Cluster, Postgres, attempt, until, verdict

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
current = until(lambda: attempt(db, "TABLE v") == [(2,)], 90)
state = attempt(db, "SELECT state, waiting_for FROM freshet.sources WHERE name = 'a'")
verdict(current, f"the view has {attempt(db, 'TABLE v')}, and the source is {state}")
