"""A backup succeeds and can never be restored, if a view in `public` has a dot in its name, and so reads like an older index's full name.

Promise: P207 ("`restore --new-history` gives a cluster with all the backup's rows and definitions"); P55, P107.
Steps: make an index `recent` in the schema `reports`, and then a view "reports.recent" in `public`. Both are accepted. Take a backup, and restore it.
Expected: the restored cluster has both, or the view was refused.
Got: the restore fails with 'relation "recent" already exists', so none of the backup's rows can be had.
Cause: Catalog.requireFree is not symmetric. It refuses an index whose full name is a view's text, but not that view after the index.
NewHistory.definitions makes every object again under the rules for new ones, with views before their indexes, and one refusal fails it all.
Control: BUG_CONTROL=1 gives the view another name.
"""

import os

from harness import PORT, SCRATCH, Cluster, Restored, attempt, verdict

cluster = Cluster("--sources", "a", "--workers", "2", memory_mb=3500)
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY); INSERT INTO a.t VALUES (1)")
db.execute("CREATE SCHEMA reports; CREATE MATERIALIZED VIEW reports.v AS SELECT id FROM a.t")
db.execute("CREATE INDEX recent ON reports.v (id)")
name = "reports.latest" if os.environ.get("BUG_CONTROL") else "reports.recent"
if refusal := attempt(db, f'CREATE MATERIALIZED VIEW "{name}" AS SELECT max(id) FROM a.t'):
    verdict(True, refusal)
cluster.freshet("backup", "--to", str(SCRATCH / "backup"))
cluster.down()

try:
    restored = Restored("--from", str(SCRATCH / "backup"), name="restored", port=PORT + 100, memory_mb=3500)
except RuntimeError as error:
    verdict(False, str(error).split(": ", 1)[1])
rows = attempt(restored.connect(), f'TABLE "{name}"')
verdict(rows == [(1,)], rows)
