"""Replacing a function fails another session's replacement of a view that calls it, which was there first.

Promise (P52, P72): a replacement returns once its views have switched, and a conflict is 40001 for the later transaction.
Steps: pause the worker, so that a view's replacement stays pending. Replace the function, and resume the worker.
Expected: the view's replacement succeeds. Got: 55000, "was replaced again before the switch", and the view keeps its old query.
Cause: a function's replacement asks for a new plan of each user's present query, which overtook the pending request.
"""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=4000)
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY); INSERT INTO a.t VALUES (1)")
db.execute("CREATE FUNCTION f(n int) RETURNS int RETURN n; CREATE MATERIALIZED VIEW v AS SELECT f(id) FROM a.t")
db.execute("TABLE v")
[worker] = cluster.nodes(role="worker")
cluster.pause(worker)
view = ThreadPoolExecutor().submit(
    attempt, cluster.connect(2), "CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT -f(id) AS f FROM a.t"
)
time.sleep(2)
threading.Timer(2, cluster.resume, [worker]).start()
function = attempt(db, "CREATE OR REPLACE FUNCTION f(n int) RETURNS int RETURN 10 * n")
verdict(
    view.result() == [],
    f"the view's replacement gave {view.result() or 'no error'}, and the function's {function or 'none'}",
)
