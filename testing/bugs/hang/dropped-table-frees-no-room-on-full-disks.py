"""A source whose disks have filled refuses writes for good, even after its only big table is dropped.

Promise: P45 and P57, and docs/reference/limits.md: on nearly full disks DROP TABLE still works, which is the way to make room.
Steps: each voter gets a file system of 450 MB (mounting needs root), and a heap that holds the table. Insert until 53100, wait 35 s, and drop the table.
Expected: within 75 s the room is free, and a write succeeds.
Got: 53100 for as long as it is tried. Checkpointer.startIfDue takes no checkpoint while free < 2 * the LAST checkpoint's size, though the next would be
nearly empty, and only a checkpoint frees the last one and the log.
With CONTROL=1 the inserts stop at 64 MB.
"""

import os
import subprocess
import time

import harness
from harness import Cluster, attempt, until, verdict

options = [] if os.environ.get("PLAIN") else ["--set", "java_options.source=-Xmx1500m"]
cluster = Cluster("--sources", "a", "--workers", "1", *options, memory_mb=4000 if options else 16000)
voters = cluster.nodes(role="source")
cluster.down()
harness._cleanups.pop()
for voter in voters:
    os.rename(voter["dir"], voter["dir"] + ".moved")
    os.mkdir(voter["dir"])
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=450m", "tmpfs", voter["dir"]], check=True)
    harness._cleanups.append(lambda folder=voter["dir"]: subprocess.run(["umount", "-l", folder]))
    subprocess.run(["cp", "-a", voter["dir"] + ".moved/.", voter["dir"]], check=True)
harness._cleanups.append(cluster.down)
cluster.up()


def free():
    return [(lambda s: s.f_bavail * s.f_frsize >> 20)(os.statvfs(voter["dir"])) for voter in voters]


db = cluster.connect()
db.execute("CREATE TABLE a.small (id int PRIMARY KEY)")
db.execute("CREATE TABLE a.big (id int PRIMARY KEY, body bytea)")
for batch in range(40 if os.environ.get("CONTROL") else 1000):
    if attempt(
        db, "INSERT INTO a.big SELECT %s * 1000 + g, %s FROM generate_series(1, 200) g", [batch, os.urandom(8000)]
    ):
        break
time.sleep(35)
before = free()
db.execute("DROP TABLE a.big")
written = until(lambda: attempt(db, "INSERT INTO a.small VALUES (1)") == [], 75)
verdict(
    written,
    f"{batch} batches; MB free before the drop {before}, and after {free()}; written: {written}; "
    f"no checkpoint on {cluster.logs_with('No checkpoint is taken')}",
)
