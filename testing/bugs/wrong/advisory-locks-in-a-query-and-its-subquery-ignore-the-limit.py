"""With a lock in both a query's WHERE and its correlated subquery, every row is locked, whatever the LIMIT.

Promise: docs/guides/clients.md: under a LIMIT a query takes locks only until it has its rows.
Steps: take the first job whose own lock and whose account's lock are free. BUG_CONTROL=1 leaves out the subquery's lock.
Expected: one job is locked. Got: all five are, and the session keeps four that it was never told of. Release 0.4.0 gave 0A000.
Cause: probably that DependentJoins.joinEach numbers the outer rows with a window, through which Hoisted takes no call.
"""

import os

from harness import Cluster, attempt, verdict

db = Cluster("--sources", "b", "--workers", "1", memory_mb=4000).connect()
db.execute("CREATE TABLE b.jobs (k int PRIMARY KEY, account int); CREATE TABLE b.accounts (id int PRIMARY KEY)")
db.execute("INSERT INTO b.jobs SELECT k, k + 10 FROM generate_series(1, 5) k")
db.execute("INSERT INTO b.accounts SELECT generate_series(11, 15)")
inner = "true" if os.environ.get("BUG_CONTROL") else "pg_try_advisory_lock(id)"
query = f"""SELECT k FROM b.jobs
    WHERE pg_try_advisory_lock(k) AND EXISTS (SELECT FROM b.accounts WHERE id = account AND {inner}) LIMIT 1"""
rows = attempt(db, query)
held = [(k,) for k in range(1, 6) if db.execute(f"SELECT pg_advisory_unlock({k})").fetchone()[0]]
verdict(held == rows, f"the query gave {rows}, and locked {held}")
