"""Thirty indexes on a view of 300,000 rows end a gateway with OutOfMemoryError, and then any other that reads the view.

Promise 7: no client or data makes a node die of memory. State that outgrows memory goes to disk.
Steps: a view of about 50 MB has 30 indexes, each on a number and a text of 96 characters. Read it through each gateway for a while.
Expected: the indexes go to files, or one is refused.
Got: OutOfMemoryError, in gateways with a heap of about 400 MB. The indexes stay in the catalog, so it happens again after a restart.
Cause: RunMemory.start reserves only the size of a run's rows, and Run.indexed gives each of its indexes the whole Space. So one job
may take half the views' budget for every index, and nothing is measured or spilled until it ends.

With BUG_CONTROL=1 there are two indexes.
"""

import os
import time

import psycopg
from harness import Cluster, attempt, verdict

COLUMNS, ROWS, BATCH = 30, 300_000, 50_000
cluster = Cluster("--sources", "a", "--workers", "2")
db = cluster.connect()
db.execute(f"CREATE TABLE a.t (id int PRIMARY KEY, url text, {', '.join(f'c{n} int' for n in range(COLUMNS))})")
url = "md5(g::text) || md5((g + 1)::text) || md5((g + 2)::text)"
numbers = ", ".join(f"g % {n + 2}" for n in range(COLUMNS))
for first in range(0, ROWS, BATCH):
    db.execute(f"INSERT INTO a.t SELECT g, {url}, {numbers} FROM generate_series({first}, {first + BATCH - 1}) g")
db.execute("CREATE MATERIALIZED VIEW v AS SELECT * FROM a.t")
for n in range(2 if os.environ.get("BUG_CONTROL") else COLUMNS):
    db.execute(f"CREATE INDEX ON v (c{n}, url)")
answers = set()
end = time.monotonic() + 60
while time.monotonic() < end and len(cluster.logs_with("OutOfMemoryError")) < 2:
    for gateway in (1, 2):
        try:
            with cluster.connect(gateway, connect_timeout=5) as reader:
                answers.add(str(attempt(reader, "SELECT id FROM v WHERE c1 = 1 ORDER BY url LIMIT 1"))[:40])
        except psycopg.OperationalError:
            answers.add("no connection")
    time.sleep(1)
dead = cluster.logs_with("OutOfMemoryError")
verdict(not dead, f"died of memory: {dead}; answers: {sorted(answers)}")
