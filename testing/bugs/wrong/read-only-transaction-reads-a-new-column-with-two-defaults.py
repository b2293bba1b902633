"""A read-only transaction gets two answers for a column that was added after its moment, and then dropped and added again.

Promise (P24; docs/guides/transactions.md): BEGIN READ ONLY sees one moment, and "a name that has since passed to another table or column" gives 40001.
Steps: a transaction reads a.t. Another client adds the column c with the default 1, and the transaction reads it. The other drops c and
  adds it with the default 2. The transaction reads it again.
Expected: 1 again, or 40001.
Got: 1 and then 2. No fault is needed.
Cause: Snapshot.Pinned.hasTakenNames compares only with the catalog from before the moment, so each such column is "merely new".
Control: CONTROL=1 adds the first column before the transaction begins, and is OK (40001).
"""

import os

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=4000)
reader, admin = cluster.connect(), cluster.connect()
admin.execute("CREATE TABLE a.t (id int PRIMARY KEY); INSERT INTO a.t VALUES (1)")
steps = [(reader, "BEGIN READ ONLY; SELECT id FROM a.t"), (admin, "ALTER TABLE a.t ADD COLUMN c int DEFAULT 1")]
for connection, statement in reversed(steps) if os.environ.get("CONTROL") else steps:
    connection.execute(statement)
before = attempt(reader, "SELECT c FROM a.t")
admin.execute("ALTER TABLE a.t DROP COLUMN c, ADD COLUMN c int DEFAULT 2")
after = attempt(reader, "SELECT c FROM a.t")
verdict(after == before or "40001" in f"{before} {after}", f"one transaction read {before} and then {after}")
