"""A query string that reads a view and ten busy tables gets 40001, if another client drops a table that the string never names.

Promise: writes that arrive together with their commit never conflict (P81).
Steps: ten clients keep updating a table each, and one keeps making and dropping a scratch table. Another sends a string that reads a view and the
ten tables, and writes. The control has no scratch table.
Expected: it commits. Got: 40001, "due to concurrent DDL".
Cause: after a few busy tables, ContestedReads.watch holds every table of the source by a read, and the primary then refuses the transaction
once any of them has been dropped. In 0.4.0 the string commits.
"""

import os
import threading
import time

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=3500, launcher=os.environ.get("LAUNCHER", "./freshet"))
db = cluster.connect(options="-c statement_timeout=60s")
tables = [f"a.t{n}" for n in range(10)]
for table in tables:
    db.execute(f"CREATE TABLE {table} (id int PRIMARY KEY, v int); INSERT INTO {table} VALUES (1, 0)")
db.execute("CREATE TABLE a.notes (n int PRIMARY KEY); CREATE MATERIALIZED VIEW noted AS TABLE a.notes")
db.execute("TABLE noted")


def repeat(other, pause, *statements):
    while True:
        for statement in statements:
            attempt(other, statement)
            time.sleep(pause)


jobs = [(0.03, f"UPDATE {table} SET v = v + 1") for table in tables]
if not os.environ.get("BUG_CONTROL"):
    jobs.append((0.2, "DROP TABLE IF EXISTS a.scratch; CREATE TABLE a.scratch (id int PRIMARY KEY)"))
for job in jobs:
    threading.Thread(target=repeat, args=(cluster.connect(2), *job), daemon=True).start()
reads = "".join(f"TABLE {table}; " for table in tables)
start = "BEGIN ISOLATION LEVEL SERIALIZABLE; TABLE noted; SELECT pg_sleep(0.3)"
errors = []
for n in range(4):
    errors += filter(None, [attempt(db, f"{start}; {reads}INSERT INTO a.notes VALUES ({n}); COMMIT")])
    db.execute("ROLLBACK")
verdict(not errors, f"{len(errors)} of 4 strings failed: {set(errors)}")
