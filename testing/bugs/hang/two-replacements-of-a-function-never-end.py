"""Two sessions that replace one function at once, with a materialized view over it, never get an answer.

Promise: P45.
Steps: pause the worker, so that the two overlap, send both, and let the worker go on.
Expected: both end. Got: neither had after nine minutes, and the view's new definition had been started 8,800 times.
Cause: each transaction's prepared definition overtakes the other's, which gets 40001, is tried again at once, and overtakes in turn.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, attempt, verdict

TIMES = "CREATE OR REPLACE FUNCTION times(n int) RETURNS int RETURN n * {}"
cluster = Cluster("--sources", "s", "--workers", "1", memory_mb=3000)
sessions = [cluster.connect(gateway, options="-c statement_timeout=30s") for gateway in (1, 2)]
db = sessions[0]
db.execute("CREATE TABLE s.t (n int PRIMARY KEY); INSERT INTO s.t SELECT generate_series(1, 100000)")
db.execute(TIMES.format(1) + "; CREATE MATERIALIZED VIEW scaled AS SELECT times(n) FROM s.t")
(worker,) = cluster.nodes(role="worker")
cluster.pause(worker)
answers = ThreadPoolExecutor().map(attempt, sessions, [TIMES.format(2), TIMES.format(3)])
time.sleep(2)
cluster.resume(worker)
errors = [answer for answer in answers if answer]
verdict(not errors, f"errors: {errors}")
