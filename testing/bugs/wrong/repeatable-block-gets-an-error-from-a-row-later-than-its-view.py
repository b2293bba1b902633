"""A REPEATABLE READ block reads a view, and then gets an error from a later state of that view's table.

Promise: P147, such a block's reads all fit one state, or it gets 40001 (docs/guides/transactions.md).
Steps: with no fault, a block reads a divisor of 5 from a view. Another client sets it to 0. The block divides by it in
a condition on the table. Then the same with the table first and the view second. The control guards with nullif.
Expected: the old row, or 40001. Got: 22012, which no client retries.
Cause: InputReader.requireOneStateOfError skips a statement with no primary. With one, PrimaryAtMoment.check first
vouches through the RemoteTransaction that has just failed, which repeats the error, so nothing is compared.
"""

import os

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=3500, launcher=os.environ.get("LAUNCHER", "./freshet"))
db, other = cluster.connect(), cluster.connect(2)
db.execute("CREATE TABLE a.t (id int PRIMARY KEY, n int); INSERT INTO a.t VALUES (1, 5)")
db.execute("CREATE MATERIALIZED VIEW v AS SELECT * FROM a.t")
divisor = "nullif(n, 0)" if os.environ.get("BUG_CONTROL") else "n"
answers = []
for first, second in [("v", "a.t"), ("a.t", "v")] * 2:
    other.execute("UPDATE a.t SET n = 5")
    db.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    assert attempt(db, f"SELECT n FROM {first} WHERE id = 1") == [(5,)]
    other.execute("UPDATE a.t SET n = 0")
    answers.append(attempt(db, f"SELECT 2 FROM {second} WHERE id = 1 AND 10 / {divisor} = 2")[:5])
    db.execute("ROLLBACK")
verdict(all(answer in ("40001", [(2,)]) for answer in answers), f"after they had read 5, the blocks got {answers}")
