"""A view whose steps take longer than moments are apart must still settle, be replaced and let its worker drain.

Promises: a replacement switches once it is current (docs/guides/changing-views.md); `drain` returns when the change is complete
(docs/operations/clusters.md); a slow holder leaps over moments, so each group has its own pace (docs/internals/controller.md).
Steps: under steady writes, make a running total over 100,000 rows whose first row keeps changing. A step takes a few hundred
milliseconds, and the view stays fresh. A light view on another source keeps moments 40 ms apart.
Expected: the view becomes `settled`, CREATE OR REPLACE returns, and its worker can be drained.
Got: a run that starts under this load always has eight steps queued, and is ready only with four or fewer. So it is never
settled, the replacement waits for ever, and so does the drain. All three finish once the writes stop.
"""

import subprocess
import threading
import time

from harness import Cluster, attempt, until, verdict

cluster = Cluster("--sources", "a,b", "--workers", "3")
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY, v int); CREATE TABLE b.t (id int PRIMARY KEY, v int)")
db.execute("INSERT INTO a.t SELECT i, 1 FROM generate_series(1, 100000) i")
db.execute("INSERT INTO b.t VALUES (1, 1)")
db.execute("CREATE MATERIALIZED VIEW light AS SELECT sum(v) FROM b.t")


def settled():
    return attempt(db, "SELECT bool_and(settled) FROM freshet.views") == [(True,)]


def write():
    writer = cluster.connect(2)
    while writing:
        attempt(writer, "UPDATE a.t SET v = v + 1 WHERE id = 1")
        attempt(writer, "UPDATE b.t SET v = v + 1 WHERE id = 1")


assert until(settled, 60)
writing = True
threading.Thread(target=write, daemon=True).start()
time.sleep(5)
query = "SELECT max(s) FROM (SELECT sum(v) OVER (ORDER BY id) AS s FROM a.t) totals"
db.execute(f"CREATE MATERIALIZED VIEW slow AS {query}")
settles = until(settled, 45)
lag, workers = db.execute("SELECT lag_ms, workers FROM freshet.views WHERE name = 'slow'").fetchone()
db.execute("SET statement_timeout = 45000")
replaced = attempt(db, f"CREATE OR REPLACE MATERIALIZED VIEW slow AS {query} WHERE s > 0")
drain = subprocess.Popen(
    [cluster.launcher, "drain", workers[0], "--dir", cluster.dir], env=cluster.env, stdout=subprocess.DEVNULL
)
drained = until(lambda: drain.poll() is not None, 45)
writing = False
when_idle = until(lambda: settled() and drain.poll() is not None, 60)
drain.kill()
verdict(
    settles and replaced == [] and drained,
    f"at a lag of {lag} ms: settled in 45 s: {settles}; replacement: {replaced or 'done'}; drained in 45 s: {drained}; once the writes stopped: {when_idle}",
)
