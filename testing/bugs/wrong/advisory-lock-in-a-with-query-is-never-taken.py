"""An advisory lock in a WITH query or subquery is never taken, though its statement succeeds, so two sessions go ahead at once.

Promise: P108, P71, P72.
Steps: WITH l AS (SELECT pg_advisory_xact_lock(1)) SELECT ... FROM a.t, l, and two forms like it. Another session then tries the lock.
Expected: it is refused the lock, as in PostgreSQL. Or the first statement gives 0A000.
Got: it gets the lock.
Cause: SystemCalls.session makes a call that acts an ordinary expression, which Demands.meet makes only if its value reaches the
    result. A column that nothing reads is pruned. set_config has a refusal for this, and the functions that act have none.
"""

import os

from harness import Cluster, Postgres, attempt, verdict

READ = ", l.held::text" if os.environ.get("BUG_CONTROL") else ""
FORMS = [
    f"WITH l AS (SELECT pg_advisory_xact_lock(1) AS held) SELECT id{READ} FROM a.t, l",
    f"WITH l AS MATERIALIZED (SELECT pg_advisory_xact_lock(1) AS held) SELECT id{READ} FROM a.t, l",
    f"SELECT 1{READ} FROM (SELECT pg_advisory_xact_lock(1) AS held) l",
]


def unlocked(first, second):
    first.execute("CREATE TABLE a.t (id int PRIMARY KEY); INSERT INTO a.t VALUES (1)")
    count = 0
    for form in FORMS:
        first.execute("BEGIN")
        if not isinstance(attempt(first, form), str):
            count += attempt(second, "SELECT pg_try_advisory_xact_lock(1)") == [(True,)]
        first.execute("ROLLBACK")
    return count


postgres, cluster = Postgres(), Cluster("--sources", "a", "--workers", "2", memory_mb=4000)
postgres.connect().execute("CREATE SCHEMA a")
expected, got = unlocked(postgres.connect(), postgres.connect()), unlocked(cluster.connect(1), cluster.connect(2))
verdict(
    got == expected,
    f"a second session got the lock after {got} of {len(FORMS)} statements, and in PostgreSQL after {expected}",
)
