"""A `restore` of a stopped cluster that has reported success is undone by a loss of power.

Promise: docs/operations/backups.md, "Backups": restore puts back "the view stores of the same cluster, running or stopped". It prints "The view
stores are restored".
Steps: on a disk that can lose power (power.py; default mount options), `backup`; `down`; the files of all three voters of a store
are spoilt; `restore` reports success; cut the power; `up`.
Expected: the stores are those of the backup, the cluster starts, and the view answers.
Got: the spoilt folders are back, and the restored ones lie in `restoring`. The renames that put them in place were never synced.
"""

import os

from harness import Cluster, attempt, verdict
from power import Disk, run

disk = Disk(os.environ.get("POWER_FS", "ext4-default"))
cluster = Cluster("--sources", "a", "--workers", "2", name="disk/cluster", memory_mb=4800)
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY)")
db.execute("INSERT INTO a.t SELECT generate_series(1, 100)")
db.execute("CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM a.t")
db.execute("SELECT * FROM v")
cluster.freshet("backup", "--to", str(disk.path / "backup"))
stores = [cluster.dir / node["name"] for node in cluster.nodes(role="store")]
cluster.down()
for store in stores:
    for stamp in store.glob("format-*"):
        stamp.unlink()
run("sync", "--file-system", disk.path)

print(cluster.freshet("restore", "--from", str(disk.path / "backup")).strip())
disk.cut()
undone = [store.name for store in stores if not list(store.glob("format-*"))]
up = cluster.freshet("up", check=False)
answer = up.stderr.strip() if up.returncode else attempt(cluster.connect(), "SELECT * FROM v")
verdict(
    answer == [(100,)],
    f"after the cut, the folders from before the restore are back on {undone}; `up` and the view give: {answer}",
)
