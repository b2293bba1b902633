"""A view that was moved out of its group for an exploding join must stay out after a restart.

Promise: one view never harms its neighbours; past worker.join_rows "the views that need the join leave their
group" (docs/guides/tuning-views.md).
Steps: `plain` and `pairs` share a group. A write makes the join of `pairs` give 4e10 rows, so it is moved out, and `plain`
stays fresh. Then the cluster is restarted. Losing the group's holder and standby together does the same.
Expected: `plain`, a count of 200,000 rows, is current again within seconds.
Got: only the workers remembered the eviction. The old group is filled again with both views, a fill has no limit on its
joins, and `plain` stands still until all 4e10 rows have been computed.
"""

from harness import Cluster, attempt, until, verdict

cluster = Cluster("--sources", "a", "--workers", "2")
db = cluster.connect()
db.execute("CREATE TABLE a.l (id int PRIMARY KEY, k int); CREATE TABLE a.r (id int PRIMARY KEY, k int)")
db.execute("INSERT INTO a.l SELECT i, 1 FROM generate_series(1, 200000) i")
db.execute("INSERT INTO a.r SELECT i, 2 FROM generate_series(1, 200000) i")
db.execute("""CREATE MATERIALIZED VIEW plain AS SELECT count(*) FROM a.l;
              CREATE MATERIALIZED VIEW pairs AS SELECT count(*) FROM a.l JOIN a.r ON l.k = r.k AND (l.id + r.id) % 1000003 = 0""")
assert until(lambda: attempt(db, "SELECT bool_and(settled) FROM freshet.views") == [(True,)], 90), (
    "the views did not settle"
)

db.execute("UPDATE a.r SET k = 1")
assert until(lambda: cluster.logs_with("leaves its group"), 90), "the join was not moved out"
db.execute("INSERT INTO a.l VALUES (0, 0)")
assert until(lambda: attempt(db, "SELECT * FROM plain") == [(200001,)], 60), "plain did not go on"

cluster.freshet("down")
cluster.up()
db = cluster.connect()
db.execute("INSERT INTO a.l VALUES (-1, 0)")
db.execute("SET statement_timeout = 5000")
current = until(lambda: attempt(db, "SELECT * FROM plain") == [(200002,)], 90)
state = attempt(db, "SELECT lag_ms, waiting_for FROM freshet.views WHERE name = 'plain'")
verdict(
    current,
    f"after the restart plain has {attempt(db, 'SELECT * FROM plain')}, should have 200002; lag and reason: {state}",
)
