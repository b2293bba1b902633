"""A quiet source whose voters had their disks replaced one at a time skips to position 1,799,..., though nothing was lost.

Promise: P5, "A source numbers its commits 1, 2, 3 with no gaps", through faults "with at most one bad disk in a group at a time" (P7).
Steps: nobody writes to source a. A follower returns on an empty folder, becomes ready and has caught up. Then the same for the primary.
  Later the new primary is restarted on its own folder. If the voter that kept its disk wins that election, it takes the source for lost.
  The script repeats these steps until that voter does, and commits one row after each round.
Expected: each commit gets the next position. Got: the time in microseconds, and "may have lost commits" in the log.
Repeated: 2 of 2 runs at 2becf0ef, in both the first time that the kept voter won the last election (rounds 2 and 5).
Control: CONTROL=1 commits one row between the two disks. No gap in 5 rounds, in one of which the kept voter won.
"""

import os
import shutil
import time

from harness import Cluster, attempt, last_position, until, verdict

cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=3000)
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY)")
db.execute("CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM a.t")
rows = 0


def commit():
    global rows
    rows += 1
    assert until(lambda: attempt(db, f"INSERT INTO a.t VALUES ({rows})") == [], 30)
    position = last_position(db)
    if position != rows:
        verdict(False, f"commit {rows} got a:{position}; {cluster.logs_with('may have lost commits')} logged a loss")
    time.sleep(3)


def primary():
    return until(lambda: cluster.nodes(role="source", leader=True), 20)[0]["name"]


def restart(name, empty):
    cluster.kill(cluster.nodes(name=name)[0])
    time.sleep(1)
    if empty:
        shutil.rmtree(cluster.dir / name)
    cluster.freshet("start", name)
    assert until(lambda: cluster.nodes(name=name, ready=True), 40)
    time.sleep(2)


commit()
for _ in range(6):
    first = primary()
    follower, kept = sorted({"a-1", "a-2", "a-3"} - {first})
    restart(follower, empty=True)
    if os.environ.get("CONTROL"):
        commit()
    restart(first, empty=True)
    second = primary()
    if second != kept:
        restart(second, empty=False)
    print(f"emptied {follower} and {first}; then {second} led, and now {primary()}", flush=True)
    commit()
verdict(True, f"{rows} commits have no gap")
