"""An UPDATE that changes every row of a big view, and makes it no bigger, fills the view stores' disks and stops their voters.

Promises: P240, "on a shard's nearly full disks, the source or the growing view stops and says so"; P84, "One view never harms its neighbours"; and
  P55, "Whatever a cluster has accepted, it can start again with."
Steps (as root): each store voter has a disk of 700 MB, on tmpfs. A view has 50,000 rows and 160 MB, and a neighbour reads another source. The control
  updates 20 rows. Then one UPDATE gives every row another value of the same length.
Expected: the view takes the change, or stops and says that the disks are nearly full. No node ends, and the neighbour is served.
Got: voters stop with status 70 (`No space left on device`), and again when they are started and replay that step. With two of them away, no view of
  the shard can be read. docs/operations/sizing.md asks only for the view's "own size on each of three stores", and these disks have four times that.
Cause (seen in the logs, and read): `Room.refusalOnFullDisks` refuses only pieces that *grow* a view, and an update's old and new rows cancel. But the step
  takes twice the view's size in the log, as much again as a difference, and once more as a draft. `DifferenceKeeper.work` calls `file(shard, 0)`, so it
  writes the difference into the reserve too, down to the last byte, and the log's next write fails.
"""

import shutil
import subprocess
import time

import harness
from harness import Cluster, attempt, until, verdict

ROWS = 50_000
cluster = Cluster("--sources", "a,b", "--workers", "2")
cluster.down()
folders = sorted(cluster.dir.glob("store-*"))
for folder in folders:
    kept = folder.rename(folder.with_name("kept"))
    folder.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=700m", "tmpfs", folder], check=True)
    harness._cleanups.insert(1, lambda folder=folder: subprocess.run(["umount", "-l", folder]))
    shutil.copytree(kept, folder, dirs_exist_ok=True)
    shutil.rmtree(kept)
cluster.up()

db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY, note text)")
db.execute("CREATE TABLE b.other (id int PRIMARY KEY)")
db.execute(f"INSERT INTO a.t SELECT i, md5(i::text) FROM generate_series(1, {ROWS}) i")
db.execute("CREATE MATERIALIZED VIEW neighbour AS SELECT count(*) FROM b.other")
db.execute("CREATE MATERIALIZED VIEW wide AS SELECT id, repeat(note, 100) AS note FROM a.t")


def state():
    got = attempt(db, "SELECT frontier, waiting_for FROM freshet.views WHERE name = 'wide'")
    return got[0] if isinstance(got, list) else (None, got)


def update(where):
    """Waits until the view has the change, says that it has stopped, or a node has ended."""
    db.execute(f"UPDATE a.t SET note = md5(note) WHERE {where}")
    commit = db.info.parameter_status("freshet.last_commit").split(",")[0]
    return until(
        lambda: (
            cluster.logs_with("The node ended")
            or (state()[0] or "").split(",")[0] == commit
            or "nearly full" in (state()[1] or "")
        ),
        100,
    )


assert until(lambda: state()[0], 120), "the view was never filled"
assert update("id <= 20") is True and not state()[1], f"the control failed: {state()}"
time.sleep(5)
before = [shutil.disk_usage(folder).used >> 20 for folder in folders]
assert update("true"), f"the view neither took the change nor stopped: {state()}"
time.sleep(10)
db.execute("SET statement_timeout = '5s'; INSERT INTO b.other VALUES (1)")
is_served = until(lambda: attempt(db, "TABLE neighbour") == [(1,)], 30)
ends = {log.stem: log.read_text().count("ended with status 70") for log in sorted(cluster.dir.glob("logs/store-*.log"))}
verdict(
    not any(ends.values()) and is_served,
    f"disks had {before} of 700 MB in use; times that each voter stopped: {ends}; 40 s later the neighbour is served: {is_served}",
)
