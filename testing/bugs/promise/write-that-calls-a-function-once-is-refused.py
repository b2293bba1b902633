"""Writes that 0.4.0 answered rightly are refused, though they write one row, or call their function once before any row.

Promise: P141; docs/guides/definitions.md refuses only "a write of several rows", and the journal says that a function in the write's own FROM is answered.
Steps: next_no() gives a table's highest number plus one. Call it in writes of one row, and in the FROM of a write of three.
Expected: PostgreSQL's rows, as in 0.4.0. Got: 0A000, "a write of several rows can't call the volatile function".
Cause: OwnRows sees one row only where all of FROM is plain tables whose keys equal constants, and precedesWrites is not asked for a scalar function.
Control: the function is STABLE.
"""

import os

from harness import Cluster, Postgres, attempt, verdict

WRITES = [
    "UPDATE orders.jobs SET n = next_no() WHERE id = (SELECT min(id) FROM orders.jobs)",
    "INSERT INTO orders.jobs SELECT id, next_no() FROM (VALUES (10)) v(id)",
    "INSERT INTO orders.jobs SELECT 20 + i, base + i FROM generate_series(0, 2) i, next_no() base",
]
postgres = Postgres().connect()
postgres.execute("CREATE SCHEMA orders")
db = Cluster("--sources", "orders", "--workers", "1", memory_mb=4000).connect()
answers = []
for each in postgres, db:
    each.execute("CREATE TABLE orders.jobs (id int PRIMARY KEY, n int); INSERT INTO orders.jobs VALUES (1, 1), (2, 2)")
    each.execute(
        f"CREATE OR REPLACE FUNCTION next_no() RETURNS int LANGUAGE sql {'STABLE' if os.environ.get('BUG_CONTROL') else ''}"
        " AS 'SELECT max(n) + 1 FROM orders.jobs'"
    )
    answers.append([attempt(each, statement) for statement in [*WRITES, "TABLE orders.jobs ORDER BY id"]])
verdict(answers[0] == answers[1], f"PostgreSQL gives {answers[0]}, and Freshet {answers[1]}")
