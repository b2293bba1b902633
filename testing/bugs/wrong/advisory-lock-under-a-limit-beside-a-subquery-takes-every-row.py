"""A query that picks one job under LIMIT 1 locks every job, if it also has a subquery.

Promise: docs/guides/clients.md, "under a LIMIT only until it has its rows"; P71.
Steps: pick a job that is not done, by NOT EXISTS and pg_try_advisory_lock(id), with LIMIT 1.
Expected: one row and one lock. Got: one row and all six locks. The client knows of one, so the other jobs stay locked until its session ends.
Cause: ActingCalls.lazily acts only where the filter lies right below the limit, with nothing but projections between. A subquery puts a join there.
0.4.0 refused the first three queries with 0A000, and took every lock in the last.
Control: the query has no subquery.
"""

import os

from harness import Cluster, Postgres, attempt, verdict

QUERIES = [
    "SELECT id FROM orders.jobs j WHERE NOT EXISTS (SELECT FROM orders.done d WHERE d.id = j.id) AND pg_try_advisory_lock(id) LIMIT 1",
    "SELECT id, (SELECT count(*) FROM orders.done) FROM orders.jobs WHERE pg_try_advisory_lock(id) LIMIT 1",
    "SELECT EXISTS (SELECT FROM orders.jobs WHERE pg_try_advisory_lock(id))",
    "SELECT id FROM (SELECT id, pg_try_advisory_lock(id) AS got FROM orders.jobs ORDER BY id) s WHERE got LIMIT 1",
]
if os.environ.get("BUG_CONTROL"):
    QUERIES = ["SELECT id FROM orders.jobs WHERE pg_try_advisory_lock(id) LIMIT 1"]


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
