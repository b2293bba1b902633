"""A job queue's query takes every job's lock, and gives two jobs, if its LIMIT is a number and its OFFSET a parameter.

Promise: docs/guides/clients.md: under a LIMIT a query takes locks only until it has its rows. P71.
Steps: two sessions claim 2 of 20 jobs each, by WITH c AS (SELECT ... WHERE pg_try_advisory_lock(id) LIMIT 2 OFFSET $1) and a like form.
BUG_CONTROL=1 writes the number out. Expected: as in PostgreSQL, each gets two jobs, and there are 6 locks.
Got: the first holds all 20, and the second gets no job. Release 0.4.0 was not tried.
Cause: ActingCalls.isLimit knows a limit over numbered rows only by its coalesce, which a constant limit seems to lose to folding.
"""

import os

from harness import Cluster, Postgres, verdict

TRY = "SELECT id FROM a.jobs WHERE pg_try_advisory_lock(id)"
QUERIES = [f"WITH c AS ({TRY} LIMIT 2 OFFSET %s) TABLE c", f"{TRY} LIMIT 2 OFFSET (SELECT %s)"]
CONTROLS = [f"WITH c AS ({TRY} LIMIT 2 OFFSET 1) TABLE c", f"{TRY} LIMIT 2 OFFSET 1"]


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
