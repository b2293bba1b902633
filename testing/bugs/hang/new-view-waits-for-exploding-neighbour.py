"""A new view must not wait for a join that explodes in another new view, least of all once that view is dropped.

Promises: one view never harms its neighbours; past worker.join_rows "the views that need the join leave their
group ... The others finish the step" (docs/guides/changing-views.md).
Steps: a script makes two views: a count of 200,000 rows, and a join that gives 4e10 rows by mistake. The mistake is noticed,
and that view is dropped.
Expected: the count can be read within seconds, at the latest after the DROP.
Got: they share a first fill, which has no limit on joins. The DROP reaches the key range only between passes, and the pass
that is under way has billions of rows to go, so the count stays unfilled.
"""

from harness import Cluster, attempt, until, verdict

cluster = Cluster("--sources", "a", "--workers", "2")
db = cluster.connect()
db.execute("CREATE TABLE a.l (id int PRIMARY KEY, k int); CREATE TABLE a.r (id int PRIMARY KEY, k int)")
db.execute("INSERT INTO a.l SELECT i, 1 FROM generate_series(1, 200000) i")
db.execute("INSERT INTO a.r SELECT i, 1 FROM generate_series(1, 200000) i")
db.execute("""CREATE MATERIALIZED VIEW plain AS SELECT count(*) FROM a.l;
              CREATE MATERIALIZED VIEW pairs AS SELECT count(*) FROM a.l JOIN a.r ON l.k = r.k AND (l.id + r.id) % 1000003 = 0""")
db.execute("SET statement_timeout = 5000")


def filled():
    return attempt(db, "SELECT * FROM plain") == [(200000,)]


before = until(filled, 20)
db.execute("DROP MATERIALIZED VIEW pairs")
after = until(filled, 60)
state = attempt(db, "SELECT waiting_for FROM freshet.views")
verdict(after, f"plain was filled before the DROP: {before}; 60 s after it: {after}; it waits for {state}")
