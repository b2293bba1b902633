"""A session that once called freshet.wait_for can read nothing of a source that has since been dropped and made again.

Promise: with all sources reachable, a read is answered within 2 s (B4). wait_for only makes reads have a commit (P298, P316), and the new
  source has that commit.
Steps: a long-lived session, as a JDBC pool keeps it, waits for a commit of MySQL's. The source is then dropped and made again, with its view.
  The control is a session of the same age that never called wait_for.
Expected: the view's rows, or an error that names freshet.min_frontier.
Got: its reads wait, with no limit unless there is a statement_timeout, until the new source has had as many commits as the old one.
Cause (read): wait_for leaves the old source's position in freshet.min_frontier, which knows a source only by its name, and the new
  source's positions begin again.
"""

import time

from harness import Cluster, attempt, verdict
from mysqls import Mysql

server = Mysql()
server.rows("CREATE TABLE t (id int PRIMARY KEY)")
cluster = Cluster("--sources", "")
db, control, pooled = (cluster.connect(options="-c statement_timeout=30s") for _ in range(3))


def deploy():
    db.execute("DROP SOURCE IF EXISTS m CASCADE")
    db.execute(f"CREATE SOURCE m FROM MYSQL (primary '{server.url}')")
    db.execute("CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM m.t")
    db.execute("TABLE v")


deploy()
for row in range(50):
    server.rows(f"INSERT INTO t VALUES ({row})")
    time.sleep(0.05)
pooled.execute("SELECT freshet.wait_for('m', %s)", server.rows("SELECT @@global.gtid_executed")[0])
assert attempt(pooled, "TABLE v") == [(50,)]
deploy()
assert attempt(control, "TABLE v") == [(50,)], "the control"
got = attempt(pooled, "TABLE v")
verdict(got == [(50,)] or "min_frontier" in got, f"the session that had waited gets {got}")
