"""Above READ COMMITTED, a query string that reads a view and then many busy rows gets 40001.

Promise: writes that arrive together with their commit never conflict (P81).
Steps: one client keeps updating 40 rows. Another sends a string that reads a view, each of those rows, and writes.
Expected: it commits. Got: 40001.
Cause: each of its 20 tries learned of only one more row that it must hold still.
"""

import threading

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=3500)
db, other = cluster.connect(), cluster.connect(2)
db.execute("CREATE TABLE a.t (id int PRIMARY KEY, v int); INSERT INTO a.t SELECT generate_series(1, 40), 0")
db.execute("CREATE TABLE a.notes (n int PRIMARY KEY); CREATE MATERIALIZED VIEW noted AS TABLE a.notes")
db.execute("TABLE noted")


def bump():
    while attempt(other, "UPDATE a.t SET v = v + 1") == []:
        pass


threading.Thread(target=bump, daemon=True).start()
reads = "".join(f"SELECT v FROM a.t WHERE id = {n}; " for n in range(1, 41))
start = "BEGIN ISOLATION LEVEL SERIALIZABLE; TABLE noted; SELECT pg_sleep(0.1)"
error = attempt(db, f"{start}; {reads}INSERT INTO a.notes VALUES (1); COMMIT")
verdict(not error, f"the string gave {error or 'no error'}")
