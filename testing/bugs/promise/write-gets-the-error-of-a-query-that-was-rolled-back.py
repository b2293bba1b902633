"""After ROLLBACK TO, a valid UPDATE fails with the error of the query that was rolled back, in READ COMMITTED too.

Promise: P21, savepoints work as in PostgreSQL.
Steps: with no fault and no other client, a query over two sources fails on a bad row, under a savepoint. Roll back to
that, and update another row. The control's query reads one source.
Expected: the update commits. Got: it fails with the query's 22P02, and so does one that would mend the bad row.
Cause: ReplicaReads keeps the failed scan through the rollback. Before the first write its check runs that scan again at
the primary, and gives the error to the write.
"""

import os

from harness import Cluster, attempt, verdict

launcher = os.environ.get("LAUNCHER", "./freshet")
cluster = Cluster("--sources", "a,b", "--workers", "1", memory_mb=3500, launcher=launcher)
db = cluster.connect()
for table in "a.t", "a.u", "b.u":
    db.execute(f"CREATE TABLE {table} (id int PRIMARY KEY, x text); INSERT INTO {table} VALUES (1, 'bad'), (2, '5')")
other = "a.u" if os.environ.get("BUG_CONTROL") else "b.u"
answers = []
for key in 2, 1:
    db.execute("BEGIN; SAVEPOINT s")
    error = attempt(db, f"SELECT 1 FROM (SELECT id FROM a.t WHERE id = 1 AND x::int = 1) t, {other} u WHERE u.id = 1")
    assert error[:5] == "22P02", error
    db.execute("ROLLBACK TO s")
    answers.append(attempt(db, f"UPDATE a.t SET x = '7' WHERE id = {key}"))
    db.execute("COMMIT")
verdict(answers == [[], []], f"the updates got {answers}")
