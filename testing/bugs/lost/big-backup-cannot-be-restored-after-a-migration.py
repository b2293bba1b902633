"""A backup whose definitions take several batches can't be restored once a followed table has had a migration.

Promise: P59, P94, P69; docs/operations/backups.md: --new-history brings back "everything". docs/operations/backups.md: a restored cluster takes a new snapshot, and plans its views again.
Steps, with no fault: follow a table. Make 1,000 views over a built-in table, and then one over the followed table. Back up. In PostgreSQL, drop a column of that view (DDL=... runs
  something else). Restore with --new-history, three times.
Expected: the restore succeeds. The last view fails with 55000, or is planned again, and the others answer.
Got: "freshet: column k of table s.t has been dropped" (after a renamed enum label: "a table of materialized view late has been altered meanwhile"), and the new cluster is deleted, with the built-in rows.
Cause: NewHistory.definitions (cli/.../backup/NewHistory.java:208) puts CreateSource in the first batch of 1 MB. The capture nodes start at once, and commit FollowTables with the
  server's present tables while CatalogLoad is still sending views. CatalogEdit.requireTables (plan/.../CatalogEdit.java:312) refuses each later view that was planned for the backup's tables.
  The source must not start until the last batch is in. Since ef2a038a indexes and roles are always a later batch.
Repeated: 3 of 3 restores at 521853ec, and 2 of 3 in an earlier form (it is a race with the first snapshot; load about 70 to 100).
With BACKED_UP_BY set to an old launcher, VIEWS=2000 needs no migration: a backup of 6086a119 whose late view reads an enum failed 3 of 3 (1 of 3 with 1,000 views).
Controls: CONTROL=1 leaves the migration out: 3 of 3 pass. VIEWS=0 keeps it, with definitions that fit one batch: 3 of 3 pass.
"""

import os

from harness import PORT, SCRATCH, Cluster, Postgres, attempt, verdict

VIEWS = int(os.environ.get("VIEWS", 1000))
earlier = os.environ.get("BACKED_UP_BY")
cluster = Cluster("--sources", "a", "--workers", "2", launcher=earlier or "./freshet")
db = cluster.connect()
server = Postgres()
upstream = server.connect()
upstream.execute(
    "CREATE TYPE st AS ENUM ('paid'); CREATE TABLE t (id int PRIMARY KEY, k st); INSERT INTO t VALUES (1, 'paid')"
)
upstream.execute("CREATE PUBLICATION f FOR ALL TABLES")
db.execute(f"CREATE SOURCE s FROM POSTGRES (primary '{server.url}', publication 'f')")
db.execute("SELECT * FROM s.t")
columns = ", ".join(f"some_column_{j} text" for j in range(40))
db.execute(f"CREATE TABLE a.t (id int PRIMARY KEY, {columns}); INSERT INTO a.t (id) VALUES (1)")
for first in range(0, VIEWS, 100):
    db.execute(
        "; ".join(
            f"CREATE MATERIALIZED VIEW v{i} AS SELECT a.id, b.some_column_2, c.some_column_3 "
            f"FROM a.t a JOIN a.t b USING (id) JOIN a.t c USING (id) WHERE a.id <> {i + 2}"
            for i in range(first, first + 100)
        )
    )
db.execute("CREATE MATERIALIZED VIEW late AS SELECT id, k FROM s.t")
assert attempt(db, "SELECT * FROM late") == [(1, "paid")]
cluster.freshet("backup", "--to", str(SCRATCH / "backup"))
cluster.down()
cluster.launcher = "./freshet"
if not os.environ.get("CONTROL") and not earlier:
    upstream.execute(os.environ.get("DDL", "ALTER TABLE t DROP k"))

failures = []
for n in range(3):
    cluster.dir = SCRATCH / f"new-{n}"
    done = cluster.freshet(
        "restore", "--from", str(SCRATCH / "backup"), "--new-history", "--port", str(PORT), check=False
    )
    if done.returncode:
        failures.append(done.stderr.strip())
    else:
        print("restored:", attempt(cluster.connect(options="-c statement_timeout=30000"), "SELECT * FROM late"))
        cluster.down()
verdict(not failures, f"{len(failures)} of 3 restores failed: {set(failures)}")
