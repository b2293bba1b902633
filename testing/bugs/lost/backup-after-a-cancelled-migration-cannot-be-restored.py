"""After a migration that turns a dependency round has timed out, every backup succeeds and none can be restored.

Promise: P207 ("`restore --new-history` gives a cluster with all the backup's rows and definitions"); P55; P52 ("A replacement that fails leaves the old definition").
Steps: materialized view m reads plain view p, and n reads m. One transaction replaces m by a query of the table, and p by a query of n. Its
statement_timeout passes while m fills. (Paused workers only make that take a while.) It gives 40003: p is replaced, and m is not. Take a backup, and restore it.
Expected: the restored cluster has the table's row.
Got: m, n and p fail with 55000, "it would depend on itself". `backup` succeeds, and `restore` ends with 'relation "m" does not exist', so no row can be had.
Cause: the catalog can hold a cycle through a plain view. CreationOrder.of follows it from m, and so puts n before m, whose rows n's plan reads.
The restore makes each object again under the rules for new ones, and one refusal fails it all. `backup` never tries that.
Control: BUG_CONTROL=1 lets the migration finish.
"""

import os
import time

from harness import PORT, SCRATCH, Cluster, Restored, attempt, verdict

cluster = Cluster("--sources", "a", "--workers", "2", memory_mb=3500)
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY); INSERT INTO a.t VALUES (1)")
db.execute("CREATE VIEW p AS SELECT id FROM a.t")
db.execute("CREATE MATERIALIZED VIEW m AS TABLE p")
db.execute("CREATE MATERIALIZED VIEW n AS TABLE m")
db.execute("TABLE n")

workers = [] if os.environ.get("BUG_CONTROL") else cluster.nodes(role="worker")
for worker in workers:
    cluster.pause(worker)
db.execute(f"SET statement_timeout = '{2 if workers else 60}s'")
print(
    attempt(
        db,
        "BEGIN; CREATE OR REPLACE MATERIALIZED VIEW m AS SELECT id FROM a.t; CREATE OR REPLACE VIEW p AS TABLE n; COMMIT",
    )
)
for worker in workers:
    cluster.resume(worker)
time.sleep(5)
print(attempt(db, "TABLE m"))
cluster.freshet("backup", "--to", str(SCRATCH / "backup"))
cluster.down()

try:
    restored = Restored("--from", str(SCRATCH / "backup"), name="restored", port=PORT + 100, memory_mb=3500)
except RuntimeError as error:
    verdict(False, str(error).split(": ", 1)[1])
rows = attempt(restored.connect(), "TABLE a.t")
verdict(rows == [(1,)], rows)
