"""A read-only transaction that reads a table after a big change to it kills both replicas.

Promise 7, "No client or data makes a node die of memory". docs/guides/transactions.md: anything in BEGIN READ ONLY sees one real moment.
Steps: load 1 GB into a table, with a plan of 6,000 MB (replicas of 128 MB). One session runs BEGIN READ ONLY and reads another table.
A second session truncates the big table. The first then counts its rows.
Expected: the count as it was at the transaction's moment, or a clear error such as 72000 or 53200. No node dies.
Got: a replica ends with OutOfMemoryError, since it gathers every old row in its heap. The read moves to the other replica, which
dies too, and so on for as long as the client waits. Views of the source have no replica to read meanwhile.
"""

import threading
import time

from harness import Cluster, attempt, until, verdict

ROWS, PAD = 126_000, "x" * 8000
cluster = Cluster("--sources", "a", "--workers", "2")
db, report = cluster.connect(), cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY, pad text); CREATE TABLE a.small (id int PRIMARY KEY)")
for start in range(0, ROWS, 2000):
    with db.cursor().copy("COPY a.t FROM STDIN") as copy:
        copy.write("".join(f"{i}\t{PAD}\n" for i in range(start, start + 2000)))

report.execute("BEGIN READ ONLY")
report.execute("SELECT count(*) FROM a.small")
db.execute("TRUNCATE a.t")
time.sleep(3)
answer = []
threading.Thread(target=lambda: answer.append(attempt(report, "SELECT count(*) FROM a.t")), daemon=True).start()
until(lambda: answer or len(cluster.logs_with("OutOfMemoryError")) >= 2, 400)
dead = cluster.logs_with("OutOfMemoryError")
fine = bool(answer) and (isinstance(answer[0], str) or answer[0] == [(ROWS,)])
verdict(not dead and fine, f"nodes that died of memory: {dead}; the read: {answer[0] if answer else 'no answer yet'}")
