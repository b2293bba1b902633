"""A read under freshet.min_frontier fails after 1 s, though its view reaches that frontier by itself well within statement_timeout.

Promise: P23: "a read waits, up to statement_timeout, until it reflects that frontier".
Steps: a view is stopped at a limit. Delete the rows that stopped it. Read it with min_frontier at that commit, and a timeout of 90 s.
Expected: the new row, once the view has been tried again. Got: 54000, "needs a change to the view or its data". The view has the commit 27 s later.
Cause: 51a008b2, on purpose. StoppedReads.showsNothing fails a read whose frontier isn't covered, even if no try has seen that frontier.
Control: LAUNCHER=<the freshet of 6086a119>.
"""

import os
import time

from harness import Cluster, attempt, until, verdict

limits = "--set", "worker.range_memory_mb=16", "--set", "worker.range_disk_bytes=1MB"
cluster = Cluster(
    "--sources", "a", "--workers", "2", *limits, memory_mb=4000, launcher=os.environ.get("LAUNCHER", "./freshet")
)
db = cluster.connect()
db.execute("SET statement_timeout = '90s'")
db.execute("CREATE TABLE a.t (id int PRIMARY KEY, k int)")
db.execute(
    "CREATE MATERIALIZED VIEW v AS SELECT count(DISTINCT md5((l.id * 100000::bigint + r.id)::text)) FROM a.t l JOIN a.t r USING (k)"
)
db.execute("INSERT INTO a.t VALUES (0, 0)")
assert until(lambda: attempt(db, "TABLE v") == [(1,)], 20)
db.execute("INSERT INTO a.t SELECT g, 1 FROM generate_series(1, 1500) g")
assert until(lambda: "limit" in str(attempt(db, "SELECT waiting_for FROM freshet.views")), 60), "not stopped"
time.sleep(3)
db.execute("DELETE FROM a.t WHERE id > 2")
commit = db.execute("SHOW freshet.last_commit").fetchone()[0]
db.execute(f"SET freshet.min_frontier = '{commit}'")
start = time.monotonic()
answer = attempt(db, "TABLE v")
took = time.monotonic() - start
assert until(lambda: attempt(db, "TABLE v") == [(5,)], 90), "it never went on"
verdict(
    answer == [(5,)],
    f"after {took:.1f} s the read gave {answer}; the view had the commit after {time.monotonic() - start:.0f} s",
)
