"""A job queue's query takes every job's lock, and gives only two jobs, if the LIMIT of its subquery is a parameter.

Promise: docs/guides/clients.md: under a LIMIT a query takes locks only until it has its rows. P71.
Steps: two sessions claim 2 of 20 jobs each, by WITH c AS (SELECT ... WHERE pg_try_advisory_lock(id) LIMIT $1) and three like forms.
BUG_CONTROL=1 writes the number out. Expected: as in PostgreSQL, each gets two jobs, and there are 4 locks.
Got: the first holds all 20, of which it knows two, and the second gets no job. Release 0.4.0 refuses these queries.
Cause: such a limit is bound as a filter over numbered rows (Selection.byNumber), and ActingCalls.underLimits knows only a constant one.
"""

import os

from harness import Cluster, Postgres, attempt, verdict

TRY = "SELECT id FROM a.jobs WHERE pg_try_advisory_lock(id)"
QUERIES = [
    f"WITH c AS ({TRY} LIMIT %s) TABLE c",
    f"WITH c AS MATERIALIZED ({TRY} LIMIT %s) TABLE c",
    f"SELECT id FROM a.jobs WHERE id IN ({TRY} LIMIT %s)",
    f"{TRY} LIMIT (SELECT %s)",
]


def claim(server, query):
    parameters = [2]
    if os.environ.get("BUG_CONTROL"):
        query, parameters = query.replace("(SELECT %s)", "2").replace("%s", "2"), None
    sessions = server.connect(), server.connect()
    outcomes = [attempt(each, query, parameters) for each in sessions]
    jobs = [got[:5] if isinstance(got, str) else len(got) for got in outcomes]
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
    answers.append([claim(server, query) for query in QUERIES])
verdict(answers[0] == answers[1], f"each session's jobs, and the locks: {answers[1]}, and in PostgreSQL {answers[0]}")
