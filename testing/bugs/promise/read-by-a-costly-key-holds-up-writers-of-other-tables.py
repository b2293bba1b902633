"""While a SELECT's key is being computed, writes that scan another table of its source wait.

Promise: P239, a costly expression doesn't hold up a source's primary.
Steps: look a row up by a key that a slow pattern computes from a parameter. Another client updates one row of another table of 5,000, with no key.
The control has the same pattern in a condition.
Expected: the update takes milliseconds. Got: it waits for the whole read. In 0.4.0 the whole primary stood still.
Cause: Lane.makeWay sets a read aside only once it has its candidates, so this one keeps the lane, which every long or big transaction needs.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=3500)
db, other = cluster.connect(options="-c statement_timeout=15s"), cluster.connect(2)
db.execute("CREATE TABLE a.t (id int PRIMARY KEY, s text); INSERT INTO a.t VALUES (1, 'a')")
db.execute("CREATE TABLE a.u (id int PRIMARY KEY, n int); INSERT INTO a.u SELECT g, g FROM generate_series(1, 5000) g")
PATTERN = "'(a{1,40}){1,3}7$'"
where = f"id = 1 AND %s || s !~ {PATTERN}" if os.environ.get("BUG_CONTROL") else f"id = (%s !~ {PATTERN})::int"
worst = 0
with ThreadPoolExecutor() as pool:
    read = pool.submit(attempt, db, f"SELECT id FROM a.t WHERE {where}", ["a" * 4_000_000])
    while not read.done():
        start = time.monotonic()
        other.execute("UPDATE a.u SET n = n - 1 WHERE n < 2")
        worst = max(worst, time.monotonic() - start)
verdict(worst < 3, f"the slowest update took {worst:.1f} s, and the read gave {read.result()}")
