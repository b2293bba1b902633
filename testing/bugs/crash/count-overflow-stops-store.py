"""A view in which one row's count passes 2^63 must not take its view store down.

Promise: one view never harms its neighbours, and "whatever a cluster has accepted, it can start again with" (promise 7).
Steps: a view crosses a table with itself six times and keeps one constant column, so it is one row with a count of n^6.
With 1,440 rows that fits a bigint. Twenty more rows make it too big, though the step's own delta is small.
Expected: that view is stopped or fails with 54000, as when a worker meets such a count, and the other view goes on.
Got: every voter of the shard throws ArithmeticException while it applies the logged step, and again at every start.
No view can be read any more, also after the rows are deleted, the view is dropped and the cluster is restarted.
"""

from harness import Cluster, attempt, until, verdict

cluster = Cluster("--sources", "a", "--workers", "2")
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY); CREATE TABLE a.other (id int PRIMARY KEY)")
db.execute("INSERT INTO a.t SELECT generate_series(1, 1440)")
db.execute("CREATE MATERIALIZED VIEW plain AS SELECT count(*) FROM a.other")
db.execute("CREATE MATERIALIZED VIEW crossed AS SELECT 1 AS one FROM a.t t1, a.t t2, a.t t3, a.t t4, a.t t5, a.t t6")
db.execute("SET statement_timeout = 60000")
assert attempt(db, "SELECT count(*) FROM crossed") == [(1440**6,)], attempt(db, "SELECT count(*) FROM crossed")

db.execute("INSERT INTO a.t SELECT generate_series(1441, 1460)")
until(lambda: cluster.logs_with("overflow") or cluster.logs_with("bigint can count"), 20)
db.execute("DELETE FROM a.t")
db.execute("SET statement_timeout = 10000")
print("dropping the view:", attempt(db, "DROP MATERIALIZED VIEW crossed"))
db.execute("INSERT INTO a.other VALUES (1)")
before = until(lambda: attempt(db, "SELECT * FROM plain") == [(1,)], 40)
answer = attempt(db, "SELECT * FROM plain")
restart = "not needed"
if not before:
    cluster.freshet("down")
    done = cluster.freshet("up", check=False)
    restart = (done.stderr.strip() or "it came up").splitlines()[-1]
verdict(
    before,
    f"the unrelated view gives {answer}; ArithmeticException in {cluster.logs_with('ArithmeticException')}; restart: {restart}",
)
