"""A job queue that walks its jobs by a recursion, until one's lock is free, takes every job's lock and gives one job.

Promise: docs/guides/clients.md: under a LIMIT a query takes locks only until it has its rows. P71.
Steps: two sessions each claim one of 20 jobs, by WITH RECURSIVE ... SELECT id FROM walk WHERE locked LIMIT 1.
BUG_CONTROL=1 claims them without a recursion. Expected: as in PostgreSQL, each gets a job and there are 2 locks, or else 0A000.
Got: the first holds all 20, of which it knows one, and the second gets no job. Release 0.4.0 has this bug too.
Cause: a recursion under a WHERE runs to its end, and Hoisted can't take its calls up to the limit.
"""

import os

from harness import Cluster, Postgres, attempt, verdict

QUERY = """WITH RECURSIVE walk AS (
    SELECT id, pg_try_advisory_lock(id) AS locked FROM (SELECT id FROM a.jobs ORDER BY id LIMIT 1) head
    UNION ALL SELECT id, pg_try_advisory_lock(id) FROM (
      SELECT (SELECT id FROM a.jobs WHERE id > walk.id ORDER BY id LIMIT 1) FROM walk WHERE id IS NOT NULL) step)
    SELECT id FROM walk WHERE locked LIMIT 1"""
if os.environ.get("BUG_CONTROL"):
    QUERY = "SELECT id FROM a.jobs WHERE pg_try_advisory_lock(id) LIMIT 1"

pg, cluster = Postgres(settings=["fsync=off"]), Cluster("--sources", "a", "--workers", "1", memory_mb=4000)
pg.connect().execute("CREATE SCHEMA a")
answers = []
for server in pg, cluster:
    first, second = server.connect(), server.connect()
    first.execute("CREATE TABLE a.jobs (id int PRIMARY KEY)")
    first.execute("INSERT INTO a.jobs SELECT generate_series(1, 20)")
    jobs = attempt(first, QUERY), attempt(second, QUERY)
    answers.append((*jobs, attempt(first, "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory'")))
expected, got = answers
verdict(
    got == expected or got[0][:5] == "0A000", f"each session's job, and the locks: {got}, and in PostgreSQL {expected}"
)
