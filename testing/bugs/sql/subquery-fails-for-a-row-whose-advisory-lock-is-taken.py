"""Under a LIMIT, a correlated subquery's condition raises its error for an outer row whose advisory lock is another's.

Promise: P71.
Steps: a rival holds job 1, for which the subquery divides by zero. Take the first free job. Then let job 1 go, and try again.
Expected: job 2 and then 22012, as in PostgreSQL. Got: 22012 both times.
Cause: the subquery is computed for every row whose lock has yet to be tried.
"""

from harness import Cluster, attempt, verdict

STEPS = "FROM b.steps WHERE n / size"
FIRST = "SELECT k{} FROM b.jobs WHERE pg_try_advisory_xact_lock(k) {} ORDER BY k LIMIT 1"
EXPECTED = {
    FIRST.format(f", (SELECT count(*) {STEPS} > 0)", ""): [(2, 1)],
    FIRST.format("", f"AND EXISTS (SELECT {STEPS} > 0)"): [(2,)],
    FIRST.format("", f"AND NOT EXISTS (SELECT {STEPS} < 0)"): [(2,)],
}
cluster = Cluster("--sources", "b", "--workers", "1", memory_mb=4000)
db, rival = cluster.connect(), cluster.connect(2)
db.execute("CREATE TABLE b.jobs (k int PRIMARY KEY, size int); CREATE TABLE b.steps (n int PRIMARY KEY)")
db.execute("INSERT INTO b.jobs VALUES (1, 0), (2, 1); INSERT INTO b.steps VALUES (1)")
rival.execute("SELECT pg_advisory_lock(1)")
held = [attempt(db, query)[:5] for query in EXPECTED]
rival.execute("SELECT pg_advisory_unlock(1)")
free = [attempt(db, query)[:5] for query in EXPECTED]
verdict(held == [*EXPECTED.values()] and free == ["22012"] * 3, f"while job 1 was held: {held}, and then: {free}")
