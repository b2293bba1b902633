"""A READ ONLY block sees the view that a migration replaced, without the row in which that migration recorded itself.

Promise: no transaction's moment has a transaction's DDL without its rows (P113, P24).
Steps: migrations each replace a view by one with their number, and insert that number into a table. Readers ask for both in
    BEGIN READ ONLY. The source's disks are slow. The control has its readers wait until a migration is answered.
Expected: the two numbers are equal, or 40001.
Got: the view's is ahead, in some runs. A loaded cluster did the same with no fault.
Cause, by reading: the held rows land at the source only after the catalog's commit, and nothing keeps the switch from taking a
    moment in between. In 0.4.0 the two were not atomic either.
"""

import contextlib
import os
import threading
import time

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=3500)
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY); CREATE TABLE a.migrations (n int PRIMARY KEY)")
db.execute("INSERT INTO a.migrations VALUES (0)")
VIEW = "CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT {} AS n, count(*) FROM a.t"
db.execute(VIEW.format(0))
turn = threading.Lock() if os.environ.get("BUG_CONTROL") else contextlib.nullcontext()
torn, end = [], time.monotonic() + 45


def read(reader):
    while time.monotonic() < end:
        with turn:
            block = "BEGIN READ ONLY", "SELECT n FROM v", "SELECT max(n) FROM a.migrations", "COMMIT"
            _, view, table, _ = (attempt(reader, sql) for sql in block)
        if isinstance(view, list) and isinstance(table, list) and view != table:
            torn.append((*view[0], *table[0]))
        time.sleep(0.002)


for gateway in 1, 2, 1, 2:
    threading.Thread(target=read, args=(cluster.connect(gateway),), daemon=True).start()
for node in cluster.nodes(role="source"):
    cluster.freshet("fault", "slow-disk", node["name"], "--ms", "100")
n = 0
while time.monotonic() < end and len(torn) < 5:
    n += 1
    with turn:
        attempt(db, f"{VIEW.format(n)}; INSERT INTO a.migrations VALUES ({n})")
    time.sleep(0.02)
verdict(not torn, f"in {n} migrations, blocks saw these numbers in the view and the table: {torn[:5]}")
