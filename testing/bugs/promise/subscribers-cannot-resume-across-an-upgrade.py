"""After an upgrade, a subscriber whose last frontier is the newest gets 72000 for a replacement that nobody made.

Promise: P32 and the checker's RESUMABLE.
Steps: with release 0.1.0, make a view and note its frontier. Stop the cluster, start it with this build, write a row, and subscribe AFTER that frontier.
Expected: the one change.
Got: 72000, "it was published under two definitions of the view". The upgrade renews each view as a replacement, whose tombstone covers the last
frontier before the switch (mirror/delivery/Subscriber.java:275). `testing/checker/run --from-release OLD upgrade` then fails RESUMABLE if a subscriber moves at that frontier.
With CONTROL=1, this build makes the cluster too.

RELEASE_LAUNCHER is the `freshet` of a built checkout of 0.1.0. Without it, one is made.
"""

import os
import subprocess
import time

from harness import SCRATCH, Cluster, attempt, until, verdict

old = "./freshet" if os.environ.get("CONTROL") else os.environ.get("RELEASE_LAUNCHER")
if not old:
    subprocess.run(f"git clone -q . {SCRATCH}/old && git -C {SCRATCH}/old checkout -q 1a5ff21", shell=True, check=True)
    old = f"{SCRATCH}/old/freshet"
cluster = Cluster("--sources", "a", "--workers", "2", launcher=old)
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY)")
db.execute("CREATE MATERIALIZED VIEW v AS SELECT id FROM a.t")
db.execute("INSERT INTO a.t VALUES (1)")
assert until(lambda: attempt(db, "SELECT * FROM v") == [(1,)], 30)
frontier = db.info.parameter_status("freshet.frontier")
cluster.down()
cluster.launcher = "./freshet"
cluster.up()
db = cluster.connect()
assert until(lambda: attempt(db, "SELECT * FROM v") == [(1,)], 60)
db.execute("INSERT INTO a.t VALUES (2)")
time.sleep(2)
answer = attempt(db, f"DECLARE c CURSOR FOR SUBSCRIBE v AFTER '{frontier}'") or attempt(db, "FETCH 9 FROM c")
verdict(not isinstance(answer, str), f"AFTER {frontier} gives {answer}")
