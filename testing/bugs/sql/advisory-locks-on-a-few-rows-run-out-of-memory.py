"""Locking the first 50 rows of a table, in the way that PostgreSQL's manual advises, runs out of memory.

Promise: P71, and clients.md: a query takes a lock for each row that calls for one.
Steps: from 100,000 integers, select the first 50 in a subquery, and lock each. BUG_CONTROL=1 locks only the first 2.
Expected: 50 rows. Got: 54000. Release 0.4.0 has this bug too.
Cause: SessionCalls runs the whole query again after each call. The memory that is charged to the statement grows with those runs.
"""

import os

from harness import Cluster, attempt, verdict

db = Cluster("--sources", "s", "--workers", "1", memory_mb=4000).connect()
db.execute("CREATE TABLE s.jobs (id int PRIMARY KEY)")
db.execute("INSERT INTO s.jobs SELECT generate_series(1, 100000)")
rows = 2 if os.environ.get("BUG_CONTROL") else 50
got = attempt(db, f"SELECT pg_try_advisory_xact_lock(id) FROM (SELECT id FROM s.jobs ORDER BY id LIMIT {rows}) first")
verdict(got == [(True,)] * rows, f"it gives {got if isinstance(got, str) else len(got)}")
