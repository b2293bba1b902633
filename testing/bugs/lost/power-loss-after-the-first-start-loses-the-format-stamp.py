"""A new cluster that loses power starts again.

Promises 1 and 7 ("Whatever a cluster has accepted, it can start again with"). docs/start/install.md asks only for "a disk that honours
fsync". Disk.java: "Creating, renaming and deleting a file are durable when they return."
Steps, with default settings: on a disk that can lose power (power.py; ext4 without a journal), `up` makes a cluster, and rows are
acknowledged. Cut the power, run e2fsck as a boot would, and `up`. Up to three new clusters are tried.
Expected: the cluster starts, with the rows.
Got: nodes refuse their own folders for good: "holds data of format 1". The empty file `format-3` is gone, because only its folder
was synced and never the file itself, while the logs beside it were.
"""

import os

from harness import Cluster, attempt, verdict
from power import Disk

disk = Disk(os.environ.get("POWER_FS", "ext4-no-journal"))
for n in range(3):
    cluster = Cluster("--sources", "a", "--workers", "2", name=f"disk/cluster-{n}", memory_mb=4800)
    db = cluster.connect()
    db.execute("CREATE TABLE a.t (id int PRIMARY KEY)")
    db.execute("INSERT INTO a.t SELECT generate_series(1, 100)")
    disk.cut()
    unstamped = sorted(
        folder.parent.name for folder in cluster.dir.glob("*/raft") if not list(folder.parent.glob("format-*"))
    )
    if not (cluster.dir / "cluster.json").exists():
        verdict(False, f"cluster {n + 1}: cluster.json is gone")
    up = cluster.freshet("up", check=False)
    answer = up.stderr.strip() if up.returncode else attempt(cluster.connect(), "SELECT count(*) FROM a.t")
    if answer != [(100,)]:
        break
    cluster.down()
verdict(
    answer == [(100,)],
    f"cluster {n + 1}: voters with data and no stamp: {unstamped}; `up` and the table give: {answer}",
)
