"""A write that waits out its source's restart gets 57P03, though no other write has gone ahead.

Promise: P8, and docs/guides/transactions.md: such a write gets 57P03 "if one that was sent about 2 s later has gone ahead".
Steps: kill a source's voters, send the only write, and start them again. The control pauses them for 5 s.
Expected: it commits once they have a leader, if that is within 10 s. Got: 57P03.
Cause: Member reads MemberFiles.lastEntryMicros after it has opened the log, and SegmentFiles truncates the last segment on opening.
    That sets its time, so every commit counts as made at the restart. The simulated test of this case passes.
0.4.0 doesn't have the bug (BUG_OLD=1).
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, attempt, release, until, verdict

launcher = release("c3e0c946") if os.environ.get("BUG_OLD") else "./freshet"
cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=3500, launcher=launcher)
db, pool = cluster.connect(), ThreadPoolExecutor(4)
db.execute("CREATE TABLE a.t (id int PRIMARY KEY, v int); INSERT INTO a.t VALUES (1, 0)")


def write():
    began = time.monotonic()
    return attempt(db, "UPDATE a.t SET v = v + 1"), round(time.monotonic() - began, 1)


for _ in range(4):
    assert until(lambda: write()[0] == [], 60)
    voters = cluster.nodes(role="source")
    for voter in voters:
        (cluster.pause if os.environ.get("BUG_CONTROL") else cluster.kill)(voter)
    time.sleep(2)
    waiting = pool.submit(write)
    if os.environ.get("BUG_CONTROL"):
        time.sleep(5)
        list(map(cluster.resume, voters))
    else:
        time.sleep(1)
        list(pool.map(lambda voter: cluster.freshet("start", voter["name"]), voters))
    answer, seconds = waiting.result()
    if seconds < 9.5:
        verdict(not answer, f"after {seconds} s the write gave {answer or 'success'}")
raise RuntimeError("the source was never back within 10 s")
