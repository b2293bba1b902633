"""A view whose fill takes longer than the replicas keep their log must still catch up.

Promises: a view whose frontier is older than the retained log is recomputed; "a view that is alone and within
these limits is never stopped, however slow it is" (docs/guides/changing-views.md).
Steps: source.retention_seconds is 2 here, to stand for the default of 15 minutes and a table of some hundred million rows. A view
takes tens of seconds to fill, while a writer changes a row that costs the view nothing.
Expected: the view is filled once, and is current soon after.
Got: nothing keeps the log for a run that is filling. Each fill ends with "it fell behind the kept log", and another starts.
"""

import threading
import time

from harness import Cluster, attempt, until, verdict

cluster = Cluster(
    "--sources",
    "a",
    "--workers",
    "2",
    "--set",
    "source.retention_seconds=2",
    "--set",
    "source.replica_checkpoint_bytes=1MB",
    memory_mb=4000,
)
db = cluster.connect()
db.execute("CREATE TABLE a.l (id int PRIMARY KEY, k int, note text); CREATE TABLE a.r (id int PRIMARY KEY, k int)")
db.execute("INSERT INTO a.l SELECT i, 1 FROM generate_series(1, 30000) i")
db.execute("INSERT INTO a.r SELECT i, 1 FROM generate_series(1, 30000) i")


def write():
    writer = cluster.connect(2)
    while True:
        attempt(writer, "UPDATE a.l SET note = repeat(%s, 1000) WHERE id = 1", [str(time.time())])
        time.sleep(0.02)


def fell_behind():
    return sum(log.read_text().count("fell behind the kept log") for log in (cluster.dir / "logs").glob("worker-*.log"))


threading.Thread(target=write, daemon=True).start()
db.execute(
    "CREATE MATERIALIZED VIEW pairs AS SELECT count(*) FROM a.l JOIN a.r ON l.k = r.k AND (l.id + r.id) % 1000 = 0"
)
until(lambda: fell_behind() >= 6 or attempt(db, "SELECT lag_ms < 2000 FROM freshet.views") == [(True,)], 240)
state = attempt(db, "SELECT lag_ms, waiting_for FROM freshet.views")
verdict(
    state[0][0] is not None and state[0][0] < 2000,
    f"runs fell behind the kept log {fell_behind()} times; lag and reason: {state}",
)
