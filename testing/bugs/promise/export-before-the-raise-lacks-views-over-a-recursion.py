"""Until an upgraded cluster's version is raised, its export fails, and lacks every view over a recursive plain view.

Promise: P107 and P124.
Steps: 0.4.0 makes a recursive plain view, and a plain and a materialized view over it, and exports them. This build restarts the cluster with
    --keep-version, and exports it. The control raises the version first.
Expected: all three views. Got: status 1, and "no text was found that still means what its query does" for two. 0.4.0 exports them.
Cause: StoredQuery.checkedText compares the stored text's plan with that of the same text bound afresh. At version 5 the stored one loses
    the order of a plain view that it reads, as it did in 0.4.0, while the fresh one keeps it.
"""

import os

from harness import Cluster, release, verdict

cluster = Cluster("--sources", "a", "--workers", "2", memory_mb=4000, launcher=release("c3e0c946"))
db = cluster.connect()
db.execute(
    "CREATE VIEW steps AS WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 20) SELECT n FROM r"
)
db.execute("CREATE VIEW fifths AS SELECT n FROM steps WHERE n % 5 = 0")
db.execute("CREATE MATERIALIZED VIEW late AS SELECT n FROM steps ORDER BY n DESC LIMIT 2")
cluster.freshet("export")
cluster.launcher = "./freshet"
cluster.freshet("restart", "--keep-version")
if os.environ.get("BUG_CONTROL"):
    cluster.freshet("versions", "--raise")
done = cluster.freshet("export", check=False)
verdict(done.returncode == 0, f"the export ended with status {done.returncode} {done.stderr.strip()}")
