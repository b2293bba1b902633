"""An advisory lock in a subquery with its own LIMIT or OFFSET is taken whatever the outer LIMIT says.

Promise: docs/guides/clients.md: under a LIMIT a query takes locks only until it has its rows. P71.
Steps: two sessions claim 1 of 20 jobs each, by SELECT * FROM (SELECT ... WHERE pg_try_advisory_lock(id) LIMIT 100) c LIMIT 1,
and with OFFSET 1 inside. BUG_CONTROL=1 leaves the inner clause out. Expected: as in PostgreSQL, each gets a job.
Got: the first holds all 20 locks, and the second gets no job. Release 0.4.0 was not tried.
Cause: ActingCalls.underLimits works from the inside out, so only the nearest TopK bounds the locks.
"""

import os

from harness import Cluster, Postgres, verdict

TRY = "SELECT id FROM a.jobs WHERE pg_try_advisory_lock(id)"
QUERIES = [f"SELECT * FROM ({TRY} {inner}) c LIMIT 1" for inner in ("LIMIT 100", "OFFSET 1")]
CONTROLS = [f"SELECT * FROM ({TRY}) c LIMIT 1"]


def claim(server, query):
    sessions = server.connect(), server.connect()
    jobs = [len(each.execute(query, [1] * query.count("%s")).fetchall()) for each in sessions]
    [locks] = sessions[0].execute("SELECT count(*) FROM pg_locks WHERE locktype = 'advisory'").fetchone()
    for each in sessions:
        each.execute("SELECT pg_advisory_unlock_all()")
    return *jobs, locks


pg, cluster = Postgres(settings=["fsync=off"]), Cluster("--sources", "a", "--workers", "1", memory_mb=4000)
pg.connect().execute("CREATE SCHEMA a")
answers = []
for server in pg, cluster:
    server.connect().execute("CREATE TABLE a.jobs (id int PRIMARY KEY)")
    server.connect().execute("INSERT INTO a.jobs SELECT generate_series(1, 20)")
    answers.append([claim(server, query) for query in (CONTROLS if os.environ.get("BUG_CONTROL") else QUERIES)])
verdict(answers[0] == answers[1], f"each session's jobs, and the locks: {answers[1]}, and in PostgreSQL {answers[0]}")
