"""A backup that is taken while views wait to switch after PostgreSQL's DDL reports success, and can never be restored: not even its built-in tables.

Promise: P59, P87; docs/operations/backups.md, "A backup is whole if sha256sum -c SHA256SUMS passes".
Steps: a built-in table with a row, and a view over a followed table. Two voters of the store shard are killed, which is when an operator would take a backup.
PostgreSQL runs ALTER TABLE t ALTER x TYPE bigint (CASE=drop: DROP COLUMN). Back up from a folder with a copy of the cluster file, as on several machines. Restore with --new-history.
Expected: the new cluster has the built-in row, and the view is right or fails with 55000.
Got: the backup exits with 0 and its checksums pass. The restore ends with 'relation "s.t" does not exist', and deletes the new folder.
Cause: FollowTables replaces the tables at once, and leaves the named views on their old plans until the stores have closed them (CatalogEdit.follow, Replacements.force).
Backup.findMoment saves that catalog. NewHistory.definitions (cli/.../backup/NewHistory.java:235) ignores the forced drafts and creates the old definitions, which CatalogEdit.requireTables refuses.
The state is there after every such DDL, RESYNC or new snapshot, but briefly if the stores are well: 0 of 13 backups beside two migrations a second were hit.
Repeated: 3 of 3 runs at 890bf751 (one with CASE=drop), and once in another script.
Control: CONTROL=1 kills the voters and runs no DDL. CONTROL=2 runs the DDL and kills none. Both pass.
"""

import os
import shutil
import time

from harness import PORT, SCRATCH, Cluster, Postgres, attempt, verdict

control = os.environ.get("CONTROL")
server = Postgres()
upstream = server.connect()
upstream.execute(
    "CREATE TABLE t (id int PRIMARY KEY, x int); INSERT INTO t VALUES (1, 10); CREATE PUBLICATION f FOR TABLE t"
)
cluster = Cluster("--sources", "a", "--workers", "2", memory_mb=4000)
db = cluster.connect()
db.execute("CREATE TABLE a.own (id int PRIMARY KEY)")
db.execute("INSERT INTO a.own VALUES (1)")
db.execute(f"CREATE SOURCE s FROM POSTGRES (primary '{server.url}', publication 'f')")
db.execute("CREATE MATERIALIZED VIEW v AS SELECT id, x FROM s.t")
db.execute("SELECT * FROM v")

for node in cluster.nodes(role="store"):
    if control != "2" and not node["name"].endswith("-1"):
        cluster.kill(node)
if control != "1":
    upstream.execute("ALTER TABLE t " + ("DROP x" if os.environ.get("CASE") == "drop" else "ALTER x TYPE bigint"))
upstream.execute("INSERT INTO t VALUES (2)")
time.sleep(8)

home, cluster.dir = cluster.dir, SCRATCH / "copy"
cluster.dir.mkdir()
shutil.copy(home / "cluster.json", cluster.dir)
backup = cluster.freshet("backup", "--to", str(SCRATCH / "backup"), check=False)
cluster.dir = home
cluster.down()
if backup.returncode:
    verdict(True, f"the backup was refused: {backup.stderr.strip()}")
cluster.dir = SCRATCH / "new"
restore = cluster.freshet(
    "restore", "--from", str(SCRATCH / "backup"), "--new-history", "--port", str(PORT), check=False
)
if restore.returncode:
    verdict(False, f"the backup said {backup.stdout.strip()!r}, and its restore {restore.stderr.strip()!r}")
db = cluster.connect(options="-c statement_timeout=30000")
own, view = attempt(db, "SELECT * FROM a.own"), attempt(db, "SELECT count(*) FROM v")
verdict(own == [(1,)] and (view == [(2,)] or view[:5] == "55000"), f"the table has {own}, and the view gives {view}")
