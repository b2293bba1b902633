"""Views whose rows 0.5.0 computed wrongly must be right after a rolling upgrade, with no write.

Promise: P10.
Steps: under 0.5.0, make the views of recursion-over-distances-loses-rows and top-rows-of-a-join-lose-a-rollups-null-group. Upgrade while
  the cluster serves, without the raise, so that no view is planned again.
Expected: the right rows. A new build computes each view afresh, and compares it with what the store has.
"""

from harness import Cluster, attempt, release, until, verdict

cluster = Cluster("--sources", "s", "--workers", "2", memory_mb=4000, launcher=release("24d312d2"))
db = cluster.connect()
db.execute("""
    CREATE TABLE s.depots (id int PRIMARY KEY, x float8, range float8, truck int);
    CREATE TABLE s.totals ON EXPIRY AS SELECT truck, count(*) AS n FROM s.depots GROUP BY 1""")
db.execute("INSERT INTO s.depots SELECT g, 10 * g, 12 FROM generate_series(1, 3) g")
db.execute("INSERT INTO s.totals VALUES (NULL, 7)")
db.execute("""CREATE MATERIALIZED VIEW reach AS WITH RECURSIVE reached (id) AS (SELECT 1 UNION
    SELECT b.id FROM reached JOIN s.depots a USING (id) JOIN s.depots b ON point(a.x, 0) <-> point(b.x, 0) <= a.range) TABLE reached""")
db.execute("""CREATE MATERIALIZED VIEW first AS
    SELECT d.id, t.n FROM s.depots d JOIN s.totals t ON t.truck IS NOT DISTINCT FROM d.truck ORDER BY d.id LIMIT 1""")
RIGHT = [[(1,), (2,), (3,)], [(1, 7)]]


def rows():
    with cluster.connect(options="-c statement_timeout=20s") as reader:
        return [attempt(reader, f"TABLE {view} ORDER BY id") for view in ("reach", "first")]


before = rows()
assert all(got != right for got, right in zip(before, RIGHT, strict=True)), f"0.5.0 has {before}"
cluster.launcher = "./freshet"
cluster.freshet("restart", "--keep-version")
verdict(until(lambda: rows() == RIGHT, 60), f"0.5.0 had {before}, and now they have {rows()}")
