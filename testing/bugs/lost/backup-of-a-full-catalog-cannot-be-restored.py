"""A backup that was taken and verified can be restored.

Promise: P55 (whatever a cluster has accepted, it can start again with), P59, P94 (a backup of any release opens whole in every later one).
Steps: make tables with long defaults until the catalog is full (54000). Make ten users, which a full catalog still takes. `backup` succeeds.
`restore --new-history`. No fault. With RELEASE_LAUNCHER (the `freshet` of 0.2.0, which had no limit) the backup is of that release, with 34 MB of
definitions, and its folder does open in this one.
Expected: a new cluster with the row.
Got: "the definitions of all tables, views and roles may take at most 32 MiB", and no cluster. No row of the backup can be had. `restore` takes no
--set, and the backup's cluster file is under its checksums, so the controller's heap can't be raised either.
Cause: cli/.../backup/NewHistory.java:96 sends the whole catalog as one client's change, and CatalogBudget.reserve holds that to the plain limit. A live
catalog may be bigger: by an eighth through changes of up to 512 bytes (any small table, user or grant), by renewals, or from an earlier release.
The one big change also fails UNDER the limit: it holds the controller's loop past its election timeout, and restore ends with "the controller was lost twice
while it had this request". Seen at a load of about 50 with just under 32 MiB of these tables (1 of 1), and with 1,200 and 2,500 plain views over a table of 200
columns (2 of 2). 3,000 views over 20 columns passed. Sending the definitions in pieces, outside the budget, would cure both.
Repeated: 3 of 3. Control: CONTROL=1 stops at 12 MB, and passes.
"""

import os

from harness import SCRATCH, Cluster, attempt, verdict

old = os.environ.get("RELEASE_LAUNCHER")
cluster = Cluster("--sources", "a", "--workers", "2", memory_mb=8000 if old else 5000, launcher=old or "./freshet")
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY)")
db.execute("INSERT INTO a.t VALUES (1)")
n = 0
for size in (400_000, 50_000, 5000, 500):
    while not (old and n >= 85) and not (os.environ.get("CONTROL") and n >= 30):
        n += 1
        if attempt(db, f"CREATE TABLE a.x{n} (id int PRIMARY KEY, s text DEFAULT '{'x' * size}')"):
            break
for i in range(10):
    db.execute(f"CREATE USER u{i} PASSWORD 'a secret'")
cluster.freshet("backup", "--to", str(SCRATCH / "backup"))
cluster.down()
cluster.launcher = "./freshet"
cluster.up()
assert attempt(cluster.connect(), "SELECT * FROM a.t") == [(1,)]
cluster.down()
cluster.dir = SCRATCH / "restored"
done = cluster.freshet("restore", "--from", str(SCRATCH / "backup"), "--new-history", check=False)
verdict(
    done.returncode == 0 and attempt(cluster.connect(), "SELECT * FROM a.t") == [(1,)],
    f"restore said {(done.stdout + done.stderr).strip()!r}",
)
