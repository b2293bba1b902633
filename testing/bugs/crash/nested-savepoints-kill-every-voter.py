"""A transaction that rolls back through nested savepoints kills each of the source's voters in turn.

Promise 7, "No client or data makes a node die of memory". docs/reference/limits.md allows 10,000 savepoints, and says that big
transactions spill.
Steps: with a plan of 6,000 MB, load 20 MB into a table. In one transaction, 50 times set a savepoint and update every row. Roll back to each
savepoint, the last first, as nested exception handlers do. Then read the table.
Expected: the rows as they were, or 54000 or 53200. No node dies.
Got: running the history again keeps a fork of the workspace for each savepoint, and the storage neither counts nor spills those. The
primary ends with OutOfMemoryError, and the gateway sends the history to the next.
"""

import threading

from harness import Cluster, attempt, until, verdict

DEPTH = 50
cluster = Cluster("--sources", "a", "--workers", "2")
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY, n int, pad text)")
with db.cursor().copy("COPY a.t FROM STDIN") as copy:
    copy.write("".join(f"{i}\t0\t{'x' * 4000}\n" for i in range(5000)))

db.execute("BEGIN")
for level in range(DEPTH):
    db.execute(f"SAVEPOINT s{level}")
    db.execute("UPDATE a.t SET n = n + 1")
for level in reversed(range(DEPTH)):
    db.execute(f"ROLLBACK TO s{level}")
answer = []
threading.Thread(target=lambda: answer.append(attempt(db, "SELECT sum(n) FROM a.t")), daemon=True).start()
until(lambda: answer or len(cluster.logs_with("OutOfMemoryError")) >= 3, 180)
dead = cluster.logs_with("OutOfMemoryError")
fine = bool(answer) and (isinstance(answer[0], str) or answer[0] == [(0,)])
verdict(not dead and fine, f"nodes that died of memory: {dead}; the SELECT: {answer[0] if answer else 'no answer yet'}")
