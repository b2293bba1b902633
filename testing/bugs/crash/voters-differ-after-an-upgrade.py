"""After an upgrade the controller's voters have different catalogs, and the next DDL ends one of them for good.

Promise: P94. A voter that replays the earlier release's log gives objects versions, and one that converts a checkpoint gives none.
Steps: on 0.3.0, alter two tables. Stop once one voter has that in a checkpoint. Upgrade, and alter tables under each leader.
Expected: every voter stays up. Got: a delta's place lies beyond the entries of the voter that had the checkpoint.
RELEASE_LAUNCHER is the `freshet` of a built checkout of 0.3.0. Without it, one is made.
"""

import time
from pathlib import Path

from harness import Cluster, attempt, release, until, verdict

cluster = Cluster(
    "--sources",
    "a",
    "--workers",
    "1",
    "--set=consensus.checkpoint_bytes=100000",
    memory_mb=5000,
    launcher=release("24e90e26"),
)
db = cluster.connect()
for n in range(6):
    db.execute(f"CREATE TABLE a.t{n} (id int PRIMARY KEY)")
for n in range(2):
    db.execute(f"ALTER TABLE a.t{n} ADD x int")
voters = cluster.nodes(role="controller")


def checkpoints():
    return [sum(file.stat().st_mtime_ns for file in Path(node["dir"]).glob("**/checkpoints/*")) for node in voters]


at_first = checkpoints()
while checkpoints() == at_first:
    db.execute("CREATE ROLE r PASSWORD 'filler'")
    db.execute("DROP ROLE r")
    time.sleep(0.02)
cluster.down()
assert set(checkpoints()) & set(at_first), "every voter has written a checkpoint"
cluster.launcher = "./freshet"
cluster.up()
answers = []
for n in range(2, 5):
    answers.append(attempt(cluster.connect(options="-c statement_timeout=10s"), f"ALTER TABLE a.t{n} ADD x int"))
    time.sleep(1)
    if ended := [node["name"] for node in cluster.nodes(role="controller", pid=None)]:
        break
    (leader,) = until(lambda: cluster.nodes(role="controller", leader=True), 20)
    cluster.pause(leader)
    time.sleep(2)
    cluster.resume(leader)
    time.sleep(1)
verdict(not ended and not any(answers), f"the statements gave {answers}, and these voters ended: {ended}")
