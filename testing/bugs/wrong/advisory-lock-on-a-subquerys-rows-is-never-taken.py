"""A lock in an unread column of a WITH query or subquery is not taken at all if that query reads a table. The row is returned as if it were locked.

Promise: P108, P71; docs/guides/clients.md, "A query takes a lock for each row that calls for one".
Steps: pick the first job, lock it in the same select list, and read only its id outside.
Expected: one lock for each row. Got: the rows, and no lock, so two sessions work on one job.
Cause: presumably the column is dropped as the subquery is planned, before ActingCalls.forced sees the plan. 0.4.0 has the bug too.
Control: the outer query reads the lock's column.
"""

import os

from harness import Cluster, Postgres, attempt, verdict

QUERIES = [
    "WITH s AS (SELECT id, pg_advisory_lock(id) FROM orders.jobs WHERE id = 1) SELECT id FROM s",
    "WITH s AS (SELECT id, pg_advisory_lock(id) FROM orders.jobs ORDER BY id LIMIT 1) SELECT id FROM s",
    "SELECT id FROM (SELECT id, pg_try_advisory_lock(id) FROM orders.jobs ORDER BY id LIMIT 2) s",
    "SELECT id FROM (SELECT id, pg_advisory_lock(id) FROM orders.jobs ORDER BY id) s",
    "SELECT id FROM (SELECT id, pg_advisory_lock(id) FROM orders.jobs ORDER BY id) s LIMIT 1",
]
if os.environ.get("BUG_CONTROL"):
    QUERIES = ["WITH s AS (SELECT id, pg_advisory_lock(id) FROM orders.jobs WHERE id = 1) SELECT * FROM s"]


def taken(connection, query):
    """How many rows the query gives, and how many times it takes a lock."""
    rows = attempt(connection, query)
    locks = 0
    for key in range(1, 7):
        while connection.execute(f"SELECT pg_advisory_unlock({key})").fetchone()[0]:
            locks += 1
    return rows if isinstance(rows, str) else len(rows), locks


postgres = Postgres().connect()
postgres.execute("CREATE SCHEMA orders")
db = Cluster("--sources", "orders", "--workers", "1", memory_mb=4000).connect()
for each in postgres, db:
    each.execute("CREATE TABLE orders.jobs (id int PRIMARY KEY); CREATE TABLE orders.done (id int PRIMARY KEY)")
    each.execute("INSERT INTO orders.jobs SELECT generate_series(1, 6)")
answers = [(query, taken(postgres, query), taken(db, query)) for query in QUERIES]
wrong = [f"{query}: {got} rows and locks, not {wanted}" for query, wanted, got in answers if got != wanted]
verdict(not wrong, wrong or "the locks are PostgreSQL's")
