"""A correlated EXISTS locks the rows of outer rows that the query never has, and a UNION ALL locks rows past its LIMIT.

Promise: P71, and clients.md: a query takes a lock for each row that calls for one, and under a LIMIT only until it has its rows.
Steps: run two queries that each give one row, and count the session's locks. BUG_CONTROL=1 asks with no correlation and no union.
Expected, as in PostgreSQL: one lock each. Got: all 20. Release 0.4.0 refuses both with 0A000.
Cause: the subquery becomes a join's right side, whose filter sees every row. statement.Hoisted follows only left sides, and no union.
"""

import os

from harness import Cluster, Postgres, attempt, verdict

CONTROL = os.environ.get("BUG_CONTROL")
SOME = "SELECT id FROM s.jobs WHERE {} AND pg_try_advisory_lock(id)"
QUERIES = [
    f"""SELECT id FROM s.jobs WHERE id = 2
        AND EXISTS (SELECT FROM s.items WHERE job = {2 if CONTROL else "jobs.id"} AND pg_try_advisory_lock(items.id))""",
    SOME.format("id <= 10") + ("" if CONTROL else " UNION ALL " + SOME.format("id > 10")) + " LIMIT 1",
]


def locks(db):
    db.execute("CREATE TABLE s.jobs (id int PRIMARY KEY)")
    db.execute("CREATE TABLE s.items (id int PRIMARY KEY, job int)")
    db.execute("INSERT INTO s.jobs SELECT generate_series(1, 20); INSERT INTO s.items SELECT id, id FROM s.jobs")
    counts = []
    for query in QUERIES:
        rows = attempt(db, query)
        [held] = db.execute("SELECT count(*) FROM pg_locks WHERE locktype = 'advisory'").fetchone()
        counts.append(held if len(rows) == 1 else rows)
        db.execute("SELECT pg_advisory_unlock_all()")
    return counts


up = Postgres().connect()
up.execute("CREATE SCHEMA s")
expected = locks(up)
got = locks(Cluster("--sources", "s", "--workers", "1", memory_mb=4000).connect())
verdict(got == expected, f"the queries leave {got} locks, and in PostgreSQL {expected}")
