"""A lock that a recursion takes several times is counted once, so the first unlock gives it to another session.

Promise: P108, P71.
Steps: a recursive query locks one key for each of three rows. The session unlocks once.
Expected: it still holds the lock, as in PostgreSQL. Or the query gives 0A000. Got: another session gets the lock.
Cause: ActingCalls numbers the rows that give a lock equal arguments, but not across a recursion's rounds.
Control: BUG_CONTROL=1 takes the locks outside the recursion.
"""

import os

from harness import Cluster, Postgres, attempt, verdict

INSIDE = """WITH RECURSIVE r (n, got) AS (SELECT 0, true UNION ALL SELECT n + 1, pg_try_advisory_lock(7) FROM r WHERE n < 3)
    SELECT * FROM r"""
OUTSIDE = """WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 3)
    SELECT n, pg_try_advisory_lock(7) FROM r"""


def other_gets_it(first, second):
    locked = attempt(first, OUTSIDE if os.environ.get("BUG_CONTROL") else INSIDE)
    assert isinstance(locked, list) or locked.startswith("0A000"), locked
    first.execute("SELECT pg_advisory_unlock(7)")
    return isinstance(locked, list) and attempt(second, "SELECT pg_try_advisory_lock(7)") == [(True,)]


postgres, cluster = Postgres(), Cluster("--sources", "a", "--workers", "1", memory_mb=4000)
expected = other_gets_it(postgres.connect(), postgres.connect())
got = other_gets_it(cluster.connect(1), cluster.connect(2))
verdict(got == expected, f"another session gets the lock: {got}, and in PostgreSQL: {expected}")
