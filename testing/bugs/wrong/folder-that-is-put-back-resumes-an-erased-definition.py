"""After a whole cluster's folder is put back, a subscriber of a definition that the copy never had resumes, and stays wrong.

Promise: P32, a subscriber that follows the three rules loses nothing and doubles nothing.
Steps: copy the stopped cluster's folder. Replace a view, while its source has no commit, and subscribe. Put the copy back, and resume.
Expected: 72000, or lines that sum to the view. Got: the subscriber keeps the erased definition's rows.
Cause: a frontier's label names the era in which its positions were reached, and both histories have those.
Control: BUG_CONTROL=1 puts nothing back.
"""

import os
import shutil

from harness import SCRATCH, Cluster, attempt, verdict

cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=4000)
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY); INSERT INTO a.t VALUES (1)")
db.execute("CREATE MATERIALIZED VIEW v AS TABLE a.t")
cluster.down()
shutil.copytree(cluster.dir, SCRATCH / "copy")
cluster.up()
db = cluster.connect()
db.execute("CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT id + 10 AS id FROM a.t")
db.execute("DECLARE c CURSOR FOR SUBSCRIBE v")
lines = db.execute("FETCH 100 FROM c").fetchall()
assert lines[0][1:] == (1, 11), lines
frontier = lines[0][0]
cluster.down()
if not os.environ.get("BUG_CONTROL"):
    shutil.rmtree(cluster.dir)
    shutil.copytree(SCRATCH / "copy", cluster.dir)
cluster.up()
db = cluster.connect(options="-c statement_timeout=30s")
lines = attempt(db, f"DECLARE c CURSOR FOR SUBSCRIBE v AFTER '{frontier}'") or attempt(db, "FETCH 100 FROM c")
if isinstance(lines, str):
    assert lines.startswith("72000"), lines
    verdict(True, "the frontier was refused")
view = attempt(db, "TABLE v")
verdict(view == [(11,)] or any(line[1] for line in lines), f"the subscriber of 11 got {lines}, and the view has {view}")
