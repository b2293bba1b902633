"""The view stores can't be restored from a backup that is older than one of the shards, and a drain that is run again fails.

Promise: docs/operations/backups.md, of restore: "A shard starts empty if the backup has no copy of it". docs/operations/clusters.md, of apply and drain: "can be
interrupted and run again" (P63, P87).
Steps: back up, restore (the control), add a shard, and restore again. Interrupt a drain, which the controller finishes by itself, and run it again.
Expected: each exits with 0.
Got: "the cluster has a shard that joined after the backup" (StoreRestore.switchFolders), though the same restore works where agents run the stores.
The second drain fails because it doesn't know the node (DrainCommand.run, config::node).
"""

import subprocess

from harness import SCRATCH, Cluster, until, verdict

cluster = Cluster("--sources", "a", "--workers", "3")
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY)")
db.execute("CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM a.t")
backup = str(SCRATCH / "backup")
cluster.freshet("backup", "--to", backup)
cluster.freshet("restore", "--from", backup)
cluster.freshet("apply", "--shards", str(len(cluster.nodes(role="store")) // 3 + 1))
restored = cluster.freshet("restore", "--from", backup, check=False)

drain = subprocess.Popen([cluster.launcher, "drain", "gateway-2", "--dir", cluster.dir], env=cluster.env)
assert until(lambda: cluster.nodes(draining=True), 30)
drain.terminate()
assert until(lambda: "gateway-2" in cluster.logs_with("has left the cluster"), 60)
print("status still has", cluster.nodes(name="gateway-2"))
again = cluster.freshet("drain", "gateway-2", check=False)
verdict(
    restored.returncode == again.returncode == 0,
    f"restore: {restored.stderr.strip() or 'ok'}; the drain again: {again.stderr.strip() or 'ok'}",
)
