"""A NOT NULL column without a default is added while a big transaction is committing rows that lack it.

Promise: docs/guides/changing-views.md, "Altering a table": "NOT NULL without a default needs an empty table (23502). A transaction
that inserted a row earlier can't commit it. If one gets in while the statement commits, the column is dropped again."
Steps: one session copies 1,500,000 rows into an empty table inside a transaction, and sends COMMIT. While that commit is being
logged, another session runs ALTER TABLE ... ADD COLUMN c int NOT NULL.
Expected: one of the two fails, and no NOT NULL column holds a NULL.
Got: both succeed, and every row has NULL in the NOT NULL column.
"""

import threading
import time

from harness import Cluster, attempt, verdict

ROWS = 1_500_000
cluster = Cluster("--sources", "a", "--workers", "2")
loader, other = cluster.connect(), cluster.connect()
seen = []
for table, delay in (("a.t1", 0.1), ("a.t2", 0.3), ("a.t3", 0.03)):
    other.execute(f"CREATE TABLE {table} (id int PRIMARY KEY, pad text)")
    loader.execute("BEGIN")
    with loader.cursor().copy(f"COPY {table} FROM STDIN") as copy:
        for start in range(0, ROWS, 10_000):
            copy.write("".join(f"{i}\t{'x' * 40}\n" for i in range(start, start + 10_000)))
    commit = []
    committing = threading.Thread(target=lambda commit=commit: commit.append(attempt(loader, "COMMIT")))
    committing.start()
    time.sleep(delay)
    alter = attempt(other, f"ALTER TABLE {table} ADD COLUMN c int NOT NULL")
    committing.join()
    nulls = attempt(other, f"SELECT count(*) - count(c) FROM {table}")
    seen.append(f"COMMIT gave {commit[0] or 'success'}, ALTER gave {alter or 'success'}, NULLs in c: {nulls}")
    if not isinstance(nulls, str) and nulls[0][0] > 0:
        verdict(False, seen[-1])
verdict(True, "; ".join(seen))
