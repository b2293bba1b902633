"""After a restart, two groups must not fight for ever over a view that once left one of them.

Promise: a view is `settled` once it and its standby are built (docs/guides/transactions.md). Merges and moves wait for that in every group.
Steps: `plain` and `pairs` share a group. One write makes the join of `pairs` give 1.8 million rows, so it gets a group of
its own. The rows are deleted again, and everything settles. Then the cluster is restarted, and left idle.
Expected: each view's lease stays where it is.
Got: the old group is built again with both views. It and the new group take the lease of `pairs` from each other every
3 s without end, so one of them is always unsettled.
"""

import time

from harness import Cluster, attempt, until, verdict

cluster = Cluster("--sources", "a", "--workers", "2")
db = cluster.connect()
db.execute("CREATE TABLE a.l (id int PRIMARY KEY, k int); CREATE TABLE a.r (id int PRIMARY KEY, k int)")
db.execute("INSERT INTO a.l SELECT i, 1 FROM generate_series(1, 3000) i")
db.execute("""CREATE MATERIALIZED VIEW plain AS SELECT count(*) FROM a.l;
              CREATE MATERIALIZED VIEW pairs AS SELECT max(l.id + r.id) FROM a.l JOIN a.r USING (k)""")


def settled():
    return attempt(db, "SELECT bool_and(settled) FROM freshet.views") == [(True,)]


def leases():
    return sum(log.read_text().count("has leased") for log in (cluster.dir / "logs").glob("worker-*.log"))


assert until(settled, 60), "the views did not settle"
db.execute("INSERT INTO a.r SELECT i, 1 FROM generate_series(1, 600) i")
assert until(lambda: cluster.logs_with("leaves its group"), 60), "the join was not moved out"
assert until(lambda: attempt(db, "SELECT * FROM pairs") == [(3600,)], 60)
db.execute("DELETE FROM a.r WHERE id > 1")
assert until(lambda: attempt(db, "SELECT * FROM pairs") == [(3001,)], 60)
assert until(settled, 60), "the views did not settle"

cluster.freshet("down")
cluster.up()
time.sleep(20)
before = leases()
time.sleep(30)
taken = leases() - before
verdict(taken < 5, f"leases were taken {taken} times in 30 s on an idle cluster")
