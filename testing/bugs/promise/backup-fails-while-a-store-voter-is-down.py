"""No backup can be taken while one voter of a view store is down, though every table can be read.

Promise: P59; docs/operations/backups.md asks only that the cluster is running, and a restore does without a shard's copy.
Steps: kill a store's follower, and take a backup. Start the voter, write on, and restore the stores from that backup. Then make a new history of it.
Expected: a backup without the shard's copy, from which both restores give the right view.
Got: "store shard 1 can't spare a voter to copy: start all three first", and the tables that had been saved are deleted.
Cause: Backup.copyShard requires two ready followers.
Control: CONTROL=1 kills nothing. It passes.
"""

import os

from harness import SCRATCH, Cluster, attempt, verdict

cluster = Cluster("--sources", "a", "--workers", "2", memory_mb=4000)
db = cluster.connect(options="-c statement_timeout=60000")
db.execute("CREATE TABLE a.t (id int PRIMARY KEY)")
db.execute("INSERT INTO a.t VALUES (1), (2)")
db.execute("CREATE MATERIALIZED VIEW v AS SELECT sum(id) FROM a.t")
db.execute("SELECT * FROM v")
voter = cluster.nodes(role="store", leader=False)[0]
if not os.environ.get("CONTROL"):
    cluster.kill(voter)
folder = str(SCRATCH / "backup")
backup = cluster.freshet("backup", "--to", folder, check=False)
if backup.returncode:
    verdict(False, backup.stderr.strip())

cluster.freshet("start", voter["name"], check=False)
db.execute("INSERT INTO a.t VALUES (4)")
db.execute(f"SET freshet.min_frontier = '{db.info.parameter_status('freshet.last_commit')}'")
cluster.freshet("restore", "--from", folder)
restored = attempt(db, "SELECT * FROM v")
cluster.down()
cluster.dir = SCRATCH / "new"
cluster.freshet("restore", "--from", folder, "--new-history", "--port", str(cluster.port))
anew = attempt(cluster.connect(options="-c statement_timeout=60000"), "SELECT * FROM v")
verdict(
    restored == [(7,)] and anew == [(3,)],
    f"backup: {backup.stdout.strip()!r}; the view gives {restored} after a restore, and {anew} in a new history",
)
