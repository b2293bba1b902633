"""The folder that `freshet node` makes can be read by every local user, with the tables' rows in it.

Promise: `node` "is how real machines run it". A role's grants are the only way to rows (docs/operations/security.md), and `up` and
`agent` make each node's folder for its owner alone.

Steps: under the usual umask of 022, run a replica with `freshet node` on a folder that does not exist yet, and insert a row.
Expected: only the owner can enter the folder, as with `up`.
Got: mode 755, with the row in files of mode 644.
"""

import os
import subprocess

from harness import SCRATCH, Cluster, until, verdict

os.umask(0o022)
cluster = Cluster("--sources", "a", "--workers", "2")
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY, note text)")
replica = cluster.nodes(role="replica")[0]
cluster.kill(replica)
folder = SCRATCH / "replica"
command = [cluster.launcher, "node", replica["name"], "--cluster", cluster.dir / "cluster.json", "--dir", folder]
node = subprocess.Popen(
    command, env={**cluster.env, "FRESHET_JAVA_OPTS": "-Xmx256m"}, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
)
try:
    db.execute("INSERT INTO a.t VALUES (1, 'for the owner only')")
    files = until(lambda: [file for file in folder.rglob("*.log") if b"for the owner only" in file.read_bytes()], 30)
    mode = folder.stat().st_mode & 0o777
finally:
    node.kill()
    node.wait()
verdict(
    not mode & 0o077,
    f"the folder has mode {mode:o}, and the row is in files of mode {[f'{file.stat().st_mode & 0o777:o}' for file in files]}",
)
