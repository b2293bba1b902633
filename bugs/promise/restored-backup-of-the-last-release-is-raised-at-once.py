"""A backup of 0.4.0 is restored at version 6, so 0.4.0 can't take the cluster back.

Promise: P124. docs/operations/upgrading.md: "A cluster of 0.4.0 that is stopped and started with this release, or restored from its backup, keeps its version until you raise it".
Steps: back up a cluster of 0.4.0, and restore it with this release. Stop it, and start it with 0.4.0.
Expected: version 5, and 0.4.0 starts it.
Got: version 6, with no raise, and 0.4.0 refuses it. 0.4.0 had only one version.
Cause: NewHistory.configOf takes only the settings from the backup's cluster file, and the rest from ClusterConfig.of.
Control: BUG_CONTROL=1 restores with 0.4.0.
"""

import os

from harness import SCRATCH, Cluster, Restored, release, verdict

old = release("c3e0c946")
cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=4000, launcher=old)
cluster.connect().execute("CREATE TABLE a.t (id int PRIMARY KEY); INSERT INTO a.t VALUES (1)")
cluster.freshet("backup", "--to", str(SCRATCH / "backup"))
cluster.down()

launcher = old if os.environ.get("BUG_CONTROL") else "./freshet"
restored = Restored("--from", str(SCRATCH / "backup"), name="restored", memory_mb=4000, launcher=launcher)
version = restored.freshet("versions").splitlines()[0]
restored.down()
restored.launcher = old
back = restored.freshet("up", check=False)
restored.launcher = launcher
verdict("version 5" in version and not back.returncode, f"{version} 0.4.0 says: {back.stderr.strip() or 'up'}")
