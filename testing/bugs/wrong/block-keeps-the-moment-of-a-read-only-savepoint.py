"""A READ COMMITTED block that was read-only inside a savepoint reads views at that old moment for good, and stores the stale value.

Promise (P13, P21, P82; docs/guides/transactions.md): outside READ ONLY and repeatable blocks, "each statement sees the latest", and one view is
  "never older than one that any client has been shown". PostgreSQL ends READ ONLY with its savepoint, and reads the new value.
Steps: BEGIN; SAVEPOINT; SET TRANSACTION READ ONLY; read a view; RELEASE. Another client updates the row and sees it in the view. The
  block, which is writable again, reads the view and copies it to a table.
Expected: 1, both times.
Got: 0, and 0 is committed. No fault is needed.
Cause: Transaction.snapshot() gives the snapshot once there is one, even when isRepeatable() no longer holds.
Control: CONTROL=1 leaves out SET TRANSACTION READ ONLY, and is OK.
"""

import os

from harness import Cluster, attempt, until, verdict

cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=4000)
block, other = cluster.connect(), cluster.connect()
for table in "a.t", "a.out":
    other.execute(f"CREATE TABLE {table} (id int PRIMARY KEY, v int)")
other.execute("INSERT INTO a.t VALUES (1, 0)")
other.execute("CREATE MATERIALIZED VIEW price AS SELECT v FROM a.t")
other.execute("SELECT * FROM price")
block.execute("BEGIN; SAVEPOINT s")
if not os.environ.get("CONTROL"):
    block.execute("SET TRANSACTION READ ONLY")
block.execute("SELECT * FROM price")
block.execute("RELEASE s")
other.execute("UPDATE a.t SET v = 1")
assert until(lambda: attempt(other, "SELECT * FROM price") == [(1,)], 30)
read = attempt(block, "SELECT * FROM price")
attempt(block, "INSERT INTO a.out SELECT 1, v FROM price")
attempt(block, "COMMIT")
stored = attempt(other, "SELECT v FROM a.out")
verdict(read == stored == [(1,)], f"after another client had been shown 1, the block read {read} and stored {stored}")
