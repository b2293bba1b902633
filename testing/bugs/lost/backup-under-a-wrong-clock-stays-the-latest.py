"""After one backup from a machine whose clock was ahead, a restore from the prefix takes that one, and not any of the later ones.

Promise: P414 and P371. docs/operations/backups.md: "`restore --from` takes ... a prefix, which gives the latest", and "`--keep N` then
deletes all but this cluster's latest N". Only the command's own machine has the wrong clock, and only once.
Steps: one backup is taken with the command's clock a year ahead. With the right clock, rows are committed, and two more are taken with
`--keep 2`. Restore from the prefix. The control is the same on another prefix, with the right clock throughout.
Expected: the restored cluster has the rows of the last backup, and the two that are kept are the last two. A refusal would do too.
Got: it succeeds with the first backup's rows alone. `--keep 2` has kept that one, and deleted the second.
Cause (read): Shelf.next names a backup by Instant.now(), and Shelf.entries orders by the names. Nothing compares the name with the latest
that is there, the store's own times, or the frontiers in the manifests. BackupCommand.keepTaking does see such a backup, and says nothing.
"""

import os
import re
import subprocess

from buckets import Bucket
from clocks import FAKED
from harness import PORT, Cluster, Restored, verdict

bucket = Bucket()
cluster = Cluster("--sources", "a", "--workers", "2", memory_mb=3500)
db = cluster.connect(options="-c statement_timeout=60s")
db.execute("CREATE TABLE a.t (id int PRIMARY KEY)")
CLOCKS = {"control": {}, "ahead": {**FAKED, "FAKETIME": "+365d"}}
said = {prefix: [] for prefix in CLOCKS}
for row in 1, 2, 3:
    db.execute(f"INSERT INTO a.t VALUES ({row})")
    for prefix, clock in CLOCKS.items():
        words = [
            "backup",
            "--dir",
            cluster.dir,
            "--to",
            f"s3://backups/{prefix}",
            "--key-file",
            bucket.key,
            "--keep",
            "2",
        ]
        env = {**os.environ, **(clock if row == 1 else {})}
        done = subprocess.run(["./freshet", *words], env=env, stdout=subprocess.PIPE, text=True, check=row > 1)
        said[prefix].append(re.findall("It is in (.*)", done.stdout))
cluster.down()


def outcome(prefix):
    kept = [bool(urls and bucket.is_whole(urls[0])) for urls in said[prefix]]
    try:
        words = "--from", f"s3://backups/{prefix}", "--key-file", str(bucket.key)
        restored = Restored(*words, name=prefix, port=PORT + 200, memory_mb=3500)
    except RuntimeError as refusal:
        print(refusal)
        return [1, 2, 3], kept[1:]
    rows = [row for (row,) in restored.connect().execute("SELECT id FROM a.t ORDER BY 1")]
    restored.down()
    return rows, kept[1:]


RIGHT = [1, 2, 3], [True, True]
assert outcome("control") == RIGHT, "the control failed"
rows, kept = outcome("ahead")
verdict(
    (rows, kept) == RIGHT, f"the restore has the rows {rows} of 1 to 3; whether the last two backups are kept: {kept}"
)
