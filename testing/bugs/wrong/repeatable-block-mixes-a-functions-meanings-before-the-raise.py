"""Until the version is raised, a REPEATABLE READ block shows a function's new meaning beside its view's old one.

Promise: P162 (a function and its views switch together); docs/operations/upgrading.md (such a statement waits, or gives 57P03).
Steps: start a cluster of 0.4.0 with this release. Replace a function, and while its view fills, begin a block that reads the view.
  A paused worker stands for a long fill. Once the replacement has returned, read both in that block. The control raises first.
Expected: one meaning, or 40001. Got: both in one row.
Cause: Cluster.whyNotYet asks the latest catalog whether a view lags, while the block's moment is from before the switch.
  The function was replaced before that moment, so nothing conflicts. 0.4.0 has the bug too (RELEASE=1).
"""

import os
import threading
import time

from harness import Cluster, attempt, release, until, verdict

SCORE = "CREATE OR REPLACE FUNCTION score(n int) RETURNS int RETURN n * "

cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=3500, launcher=release("c3e0c946"))
if not os.environ.get("RELEASE"):
    cluster.down()
    cluster.launcher = "./freshet"
    cluster.up()
if os.environ.get("BUG_CONTROL"):
    cluster.freshet("versions", "--raise")
first, second = cluster.connect(1), cluster.connect(2)
first.execute("CREATE TABLE a.t (n int PRIMARY KEY); INSERT INTO a.t VALUES (1)")
first.execute(SCORE + "1")
first.execute("CREATE MATERIALIZED VIEW live AS SELECT score(n) FROM a.t")
second.execute("TABLE live")

worker = cluster.nodes(role="worker")[0]
cluster.pause(worker)
replacement = threading.Thread(target=first.execute, args=(SCORE + "2",))
replacement.start()
until(lambda: "2" in str(attempt(second, "SELECT pg_get_functiondef('score'::regproc)")), 5)
time.sleep(1)
second.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
second.execute("TABLE live")
cluster.resume(worker)
replacement.join()
row = attempt(second, "SELECT score(1), score FROM live")
verdict(row in ([(1, 1)], [(2, 2)]) or row[:5] in ("40001", "57P03"), f"the function and its view gave {row}")
