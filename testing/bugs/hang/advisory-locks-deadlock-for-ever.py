"""Two sessions that each wait for the other's advisory lock wait for ever.

Promise: P108, P71: advisory locks work as in PostgreSQL, across gateways.
Steps: through two gateways, each of two transactions takes one lock, and then asks for the other's.
Expected: one gets 40P01 after a second, and the other its lock, as in PostgreSQL. Got: both wait until a timeout, if one is set.
Cause: a waiter only polls, and nothing looks at who waits for whom.
"""

import os
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, Postgres, attempt, verdict


def outcomes(*sessions):
    for own, session in enumerate(sessions):
        session.execute(f"SET lock_timeout = '20s'; BEGIN; SELECT pg_advisory_xact_lock({own})")
    wanted = (2, 3) if os.environ.get("BUG_CONTROL") else (1, 0)
    with ThreadPoolExecutor() as pool:
        answers = pool.map(attempt, sessions, [f"SELECT pg_advisory_xact_lock({key})::text" for key in wanted])
        return sorted(answer[:5] if isinstance(answer, str) else "taken" for answer in answers)


postgres, cluster = Postgres(), Cluster("--sources", "a", "--workers", "1", memory_mb=4000)
expected, got = outcomes(postgres.connect(), postgres.connect()), outcomes(cluster.connect(1), cluster.connect(2))
verdict(got == expected, f"the sessions get {got}, and in PostgreSQL {expected}")
