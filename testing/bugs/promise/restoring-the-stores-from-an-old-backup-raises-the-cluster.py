"""Restoring only the view stores from a backup of 0.3.0 raises the cluster's version in silence, and ends the way back to 0.5.0.

Promise: P124 (until the operator raises the version, the old release can take over again), P209, P94.
  CHANGELOG.md: "Discard copies of nodes' folders from before 0.4.0. Backups are not affected."
Steps: take a backup under 0.3.0, and upgrade to 0.5.0. Try this release without a raise. Run `restore --from` that backup. Go back to 0.5.0.
Expected: the cluster stays at version 7, and 0.5.0 starts it.
Got: it is at version 6, and 0.4.0 refuses the sources' folders too.
Cause: StoreRestore installs the backup's copy of each shard, which is a node's folder of format 4. FolderFormat stamps it with the newest version,
  which spreads as in crash/old-copy-of-one-folder-raises-the-cluster.py. 0.4.0 had no raise.
Control: BUG_CONTROL=1 takes the backup under 0.5.0.
"""

import os
import time

from harness import SCRATCH, Cluster, release, verdict

cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=4000, launcher=release("24e90e26"))
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY); INSERT INTO a.t VALUES (1)")
db.execute("CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM a.t")
cluster.freshet("backup", "--to", str(SCRATCH / "0.3.0"))
cluster.down()
old = cluster.launcher = release("24d312d2")
cluster.up()
cluster.freshet("backup", "--to", str(SCRATCH / "0.5.0"))
cluster.upgrade()
assert "at version 7" in cluster.freshet("versions")

print(cluster.freshet("restore", "--from", str(SCRATCH / ("0.5.0" if os.environ.get("BUG_CONTROL") else "0.3.0"))))
time.sleep(10)
version = cluster.freshet("versions").splitlines()[0]
cluster.down()
cluster.launcher = old
back = cluster.freshet("up", check=False)
cluster.launcher = "./freshet"
verdict(
    "version 7" in version and not back.returncode, f"{version} Going back gave: {back.stderr.strip() or 'no error'}"
)
