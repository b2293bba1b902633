"""A view with one big window partition kills every worker, and so stops the other views.

Promise 7: no client or data makes a node die of memory. "One view never harms its neighbours." docs/guides/tuning-views.md says that
a view which needs more than worker.range_memory_mb is stopped, and says so.

Steps: 300,000 short rows and one of 10 kB. A view shows that row's value beside every row, with first_value, and keeps its length.
Expected: the view fills, or stops and names a limit.
Got: both workers die of OutOfMemoryError. They are restarted, given the same view, and die again until it is dropped.
"""

import time

from harness import Cluster, attempt, until, verdict

cluster = Cluster("--sources", "a")
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY, note text)")
db.execute(
    "INSERT INTO a.t SELECT i, CASE WHEN i = 1 THEN repeat('x', 10000) ELSE 'y' END FROM generate_series(1, 300000) i"
)
db.execute("CREATE MATERIALIZED VIEW neighbour AS SELECT count(*) FROM a.t")
db.execute("SELECT * FROM neighbour")
db.execute("CREATE MATERIALIZED VIEW firsts AS SELECT id, length(first_value(note) OVER (ORDER BY id)) FROM a.t")

settled = (
    "SELECT lag_ms IS NOT NULL OR waiting_for LIKE '%change to the view%' FROM freshet.views WHERE name = 'firsts'"
)
until(lambda: cluster.logs_with("OutOfMemoryError") or attempt(db, settled) == [(True,)], 300)
time.sleep(25)
deaths = {log.stem: log.read_text().count("OutOfMemoryError") for log in (cluster.dir / "logs").glob("*.log")}
deaths = {node: count for node, count in deaths.items() if count}
verdict(
    not deaths,
    f"times out of memory: {deaths or 'none'}; {attempt(db, 'SELECT name, lag_ms, waiting_for FROM freshet.views')}",
)
