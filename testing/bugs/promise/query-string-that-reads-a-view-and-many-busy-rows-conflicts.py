"""Above READ COMMITTED, a query string that reads a view and then many busy rows gets 40001.

Promise: writes that arrive together with their commit never conflict (P81).
Steps: 40 clients keep updating a row each. Another sends a string that reads a view, each of those rows, and writes.
Expected: it commits. Got: 40001.
Cause: each of its 20 tries learned of only one more row that it must hold still.
"""

import threading
import time

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=3500)
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY, v int); INSERT INTO a.t SELECT generate_series(1, 40), 0")
db.execute("CREATE TABLE a.notes (n int PRIMARY KEY); CREATE MATERIALIZED VIEW noted AS TABLE a.notes")
db.execute("TABLE noted")


def bump(other, row):
    while attempt(other, f"UPDATE a.t SET v = v + 1 WHERE id = {row}") == []:
        time.sleep(0.03)


for row in range(1, 41):
    threading.Thread(target=bump, args=(cluster.connect(2), row), daemon=True).start()
reads = "".join(f"SELECT v FROM a.t WHERE id = {n}; " for n in range(1, 41))
start = "BEGIN ISOLATION LEVEL SERIALIZABLE; TABLE noted; SELECT pg_sleep(0.1)"
error = attempt(db, f"{start}; {reads}INSERT INTO a.notes VALUES (1); COMMIT")
verdict(not error, f"the string gave {error or 'no error'}")
