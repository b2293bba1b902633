"""Above READ COMMITTED, a query string that reads a view and then many busy tables gets 40001.

Promise: writes that arrive together with their commit never conflict (P81).
Steps: 30 clients keep updating a table each. Another sends a string that reads a view, each of those tables, and writes.
Expected: it commits. Got: 40001.
Cause: each of its 20 tries learned of at most one more table that it must hold still.
"""

import threading
import time

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=3500)
db = cluster.connect()
tables = [f"a.t{n}" for n in range(30)]
for table in tables:
    db.execute(f"CREATE TABLE {table} (id int PRIMARY KEY, v int); INSERT INTO {table} VALUES (1, 0)")
db.execute("CREATE TABLE a.notes (n int PRIMARY KEY); CREATE MATERIALIZED VIEW noted AS TABLE a.notes")
db.execute("TABLE noted")


def bump(other, table):
    while attempt(other, f"UPDATE {table} SET v = v + 1") == []:
        time.sleep(0.03)


for table in tables:
    threading.Thread(target=bump, args=(cluster.connect(2), table), daemon=True).start()
reads = "".join(f"TABLE {table}; " for table in tables)
start = "BEGIN ISOLATION LEVEL SERIALIZABLE; TABLE noted; SELECT pg_sleep(0.1)"
error = attempt(db, f"{start}; {reads}INSERT INTO a.notes VALUES (1); COMMIT")
verdict(not error, f"the string gave {error or 'no error'}")
