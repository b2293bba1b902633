"""After a snapshot of a cluster that had never restarted is put back, other commits satisfy an erased position, which has no label.

Promise: "Under freshet.min_frontier a read waits until it reflects that frontier" (P23).
Steps: a new cluster's folder is copied while it is frozen. A client commits row 2, and keeps freshet.last_commit. The copy is put back, and
    row 3 is committed. The client reads the view under freshet.min_frontier. In the control, the cluster restarts on its own folder.
Expected: row 2, or a refusal. Got: the view without row 2, at once.
Cause: after a power cut, a client that writes its positions by hand sends the same text, and means row 3's commit.
    See journal/bugs/min-frontier-takes-other-commits-for-erased-ones.md.
"""

import shutil

from harness import SCRATCH, Cluster, attempt, verdict

cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=3500)
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY); INSERT INTO a.t VALUES (1)")
db.execute("CREATE MATERIALIZED VIEW v AS SELECT id FROM a.t")
db.execute("TABLE v")
nodes = cluster.nodes()
for node in nodes:
    cluster.pause(node)
shutil.copytree(cluster.dir, SCRATCH / "copy", symlinks=True)
for node in nodes:
    cluster.resume(node)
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
