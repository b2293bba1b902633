"""A healthy cluster's backup can't be restored, if a view has a WITH query left over that names a plain view built on it.

Promise: P207 ("`restore --new-history` gives a cluster with all the backup's rows and definitions"); P55.
Steps: materialized view n reads m, and plain view p reads n. Replace m by a query with a WITH query over p that it doesn't use. All three answer rightly.
Take a backup, and restore it.
Expected: the restored cluster has the rows and views.
Got: `backup` succeeds, and `restore` ends with 'relation "m" does not exist', so no row can be had.
Cause: the check for cycles goes by what plans read, and CreationOrder.of also by the plain views that a text names. It meets the cycle m, p, n, m,
and puts n before m. The restore makes each object again under the rules for new ones, and one refusal fails it all.
Control: BUG_CONTROL=1 leaves the WITH query out.
"""

import os

from harness import PORT, SCRATCH, Cluster, Restored, attempt, verdict

cluster = Cluster("--sources", "a", "--workers", "2", memory_mb=3500)
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY); INSERT INTO a.t VALUES (1)")
db.execute("CREATE MATERIALIZED VIEW m AS SELECT id FROM a.t")
db.execute("CREATE MATERIALIZED VIEW n AS TABLE m")
db.execute("CREATE VIEW p AS TABLE n")
unused = "" if os.environ.get("BUG_CONTROL") else "WITH earlier AS (TABLE p)"
if refusal := attempt(db, f"CREATE OR REPLACE MATERIALIZED VIEW m AS {unused} SELECT t.id FROM a.t"):
    verdict(True, refusal)
ASKED = "SELECT * FROM m, n, p"
assert attempt(db, ASKED) == [(1, 1, 1)]
cluster.freshet("backup", "--to", str(SCRATCH / "backup"))
cluster.down()

try:
    restored = Restored("--from", str(SCRATCH / "backup"), name="restored", port=PORT + 100, memory_mb=3500)
except RuntimeError as error:
    verdict(False, str(error).split(": ", 1)[1])
rows = attempt(restored.connect(options="-c statement_timeout=60s"), ASKED)
verdict(rows == [(1, 1, 1)], rows)
