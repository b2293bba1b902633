"""After a whole cluster is put back from a copy, freshet.min_frontier is satisfied by other commits under the erased ones' positions.

Promise: "Under freshet.min_frontier a read waits until it reflects that frontier" (P23). The assumptions excuse the loss, but say that
    "clients' frontiers from those commits are refused".
Steps: the cluster's folder is copied while it is down. A client commits row 2, and keeps freshet.last_commit. The copy is put back, and
    row 3 is committed. The client reads the view under freshet.min_frontier. In the control, the cluster restarts on its own folder.
Expected: row 2, or a refusal, as SUBSCRIBE ... AFTER gives.
Got: the view without row 2, at once.
Cause (read): freshet.last_commit is a bare position, which the restarted source uses again, so MinFrontiers has nothing to compare.
"""

import shutil

from harness import SCRATCH, Cluster, attempt, verdict

cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=3500)
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY); INSERT INTO a.t VALUES (1)")
db.execute("CREATE MATERIALIZED VIEW v AS SELECT id FROM a.t")
db.execute("TABLE v")
cluster.down()
shutil.copytree(cluster.dir, SCRATCH / "copy", symlinks=True)
cluster.up()
db = cluster.connect()
db.execute("INSERT INTO a.t VALUES (2)")
(mine,) = db.execute("SHOW freshet.last_commit").fetchone()


def read_my_write():
    cluster.up()
    cluster.connect().execute("INSERT INTO a.t VALUES (3)")
    reader = cluster.connect(options="-c statement_timeout=15s")
    return attempt(reader, f"SET freshet.min_frontier = '{mine}'") or attempt(reader, "SELECT id FROM v ORDER BY id")


cluster.down()
assert (2,) in read_my_write(), "the control lacks the row"
cluster.down()
shutil.rmtree(cluster.dir)
shutil.copytree(SCRATCH / "copy", cluster.dir, symlinks=True)
got = read_my_write()
verdict(
    isinstance(got, str) or (2,) in got, f"row 2 was committed at {mine}, and a read under that frontier gives {got}"
)
