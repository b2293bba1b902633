"""Two first backups of one cluster that start together are filed as two clusters'. A restore from their prefix is refused from then on.

Promise: P414: "A restore from a prefix takes its latest backup", and P371: `--keep N` leaves the cluster's latest N.
Steps: start two backups to one prefix while the controller pauses for 5 s, as two jobs that wait for a starting cluster would. Take a third
with `--keep 1`, and restore from the prefix. The control does the same under another prefix, when they are no longer the cluster's first.
Expected: one backup is left, and it is restored.
Got: two are left, and the restore says that the prefix "holds backups of several clusters". No later backup mends that.
Cause (read): Series.of reads the catalog, and then sets a random id with no condition. Each command goes on with its own.
"""

import subprocess
import time

from buckets import Bucket
from harness import PORT, SCRATCH, Cluster, Restored, verdict

bucket = Bucket()
cluster = Cluster("--sources", "a", "--workers", "2", memory_mb=3000)
cluster.connect().execute("CREATE TABLE a.t (id int PRIMARY KEY)")


def back_up(prefix):
    words = ["backup", "--to", f"s3://backups/{prefix}", "--key-file", str(bucket.key)]
    controllers = cluster.nodes(role="controller")
    for node in controllers:
        cluster.pause(node)
    both = [subprocess.Popen([cluster.launcher, *words, "--dir", cluster.dir], env=cluster.env) for _ in range(2)]
    time.sleep(5)
    for node in controllers:
        cluster.resume(node)
    assert [command.wait() for command in both] == [0, 0], "a backup failed"
    cluster.freshet(*words, "--keep", "1")


def refusal(prefix):
    options = "--from", f"s3://backups/{prefix}", "--key-file", str(bucket.key)
    try:
        Restored(*options, name=f"of-{prefix}", port=PORT + 200, memory_mb=3000).down()
    except RuntimeError as error:
        return str(error).replace(str(SCRATCH), "")


back_up("first")
back_up("control")
cluster.down()
assert not refusal("control"), "the control failed"
refused = refusal("first")
verdict(not refused, refused or "it was restored")
