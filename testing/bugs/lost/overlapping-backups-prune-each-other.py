"""Backups to one prefix of a bucket that overlap in time delete each other, and the earlier ones too.

Promise: `backup --keep N` leaves the cluster's latest N (P371).
Steps: take three backups at once with `--keep 1`, a few times over, into a SeaweedFS of the script's own.
Expected: the latest is still there.
Got: each command succeeded and deleted all but its own, so that none was left.
"""

import re
from concurrent.futures import ThreadPoolExecutor

from buckets import Bucket
from harness import Cluster, verdict


def back_up(_):
    said = cluster.freshet("backup", "--to", "s3://backups/nightly", "--key-file", str(bucket.key), "--keep", "1")
    return re.search(r"It is in (\S+)", said)[1]


bucket = Bucket()
cluster = Cluster("--sources", "s")
cluster.connect().execute("CREATE TABLE s.t (id int PRIMARY KEY); INSERT INTO s.t SELECT generate_series(1, 1000)")
for _ in range(3):
    with ThreadPoolExecutor(3) as pool:
        taken = sorted(pool.map(back_up, range(3)))
    left = [each for each in taken if bucket.is_whole(each)]
    if taken[-1] not in left:
        verdict(False, f"{len(left)} of three backups are left, and not the latest")
verdict(True, "the latest backup was left each time")
