"""A lock in an uncorrelated subquery is taken once for each outer row, so the one unlock that follows leaves it held.

Promise: P71, P108.
Steps: guard a query of three rows with (SELECT pg_try_advisory_lock(3)), which is how one asks PostgreSQL for a single call.
Expected: it is taken once. Got: three times, so after pg_advisory_unlock(3) has given true, other sessions wait until this one ends.
Cause: the subquery is inlined into the outer expression, and ActingCalls.counted then numbers its calls by the outer rows. 0.4.0 took it once.
Control: the outer query has one row.
"""

import os

from harness import Cluster, Postgres, attempt, verdict

QUERIES = [
    "SELECT id FROM orders.jobs WHERE (SELECT pg_try_advisory_lock(3)) AND id < 4",
    "SELECT id, (SELECT pg_try_advisory_lock(3)) FROM orders.jobs WHERE id < 4",
]
if os.environ.get("BUG_CONTROL"):
    QUERIES = ["SELECT id FROM orders.jobs WHERE (SELECT pg_try_advisory_lock(3)) AND id < 2"]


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
