"""After Ctrl-C on `drain` of a shard, every backup fails, and `restore` stops every view store and leaves them stopped.

Promise: P87; P63; docs/operations/clusters.md, "Every other command works from any folder that holds the cluster file, even an old copy";
docs/operations/backups.md on restore, "Each can be interrupted and run again".
Steps: on a cluster made by `up`, with two shards, take a backup. Start `drain store-1-1`, and press Ctrl-C. The controller finishes the drain, and the views are well.
Then take a backup, and restore the stores, twice.
Expected: both work.
Got: backup: "store shard 1 can't spare a voter to copy: start all three first", though those have left and can't be started. restore: it kills the healthy shard 2,
replaces its folders, fails with "store-1-1 has left the cluster", and never starts shard 2. No view can be read. The same again on each repeat, until `up`.
`status` lists the three as down. Likewise after Ctrl-C on `apply --shards 2`, restore says "The view stores are restored" and leaves shard 2 as it was (same pids).
Cause: Admin asks for the membership only if !runsInOneFolder() (cli/.../status/Admin.java:54), and Backup.write (:50, :57) and StoreRestore.switchFolders (:44, :61)
go by the file, which only `up`, `apply`, `drain` and `restart` bring up to date.
Repeated: 1 of 1 run at 890bf751, and each part once more in other scripts.
Control: CONTROL=1 lets the drain return. It passes.
"""

import os
import signal
import subprocess
import time

from harness import SCRATCH, Cluster, attempt, until, verdict

cluster = Cluster("--sources", "a", "--workers", "2", "--set", "store.move_overlap_ms=3000", memory_mb=4000)
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY)")
db.execute("INSERT INTO a.t VALUES (1)")
db.execute("CREATE MATERIALIZED VIEW v AS SELECT id FROM a.t")
cluster.freshet("apply", "--shards", "2")
cluster.freshet("backup", "--to", str(SCRATCH / "before"))
leaving = [node["pid"] for node in cluster.nodes(role="store") if node["name"].startswith("store-1-")]

drain = subprocess.Popen(
    ["./freshet", "drain", "store-1-1", "--dir", cluster.dir],
    stdout=subprocess.PIPE,
    preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
)
assert b"Draining" in drain.stdout.readline()
if not os.environ.get("CONTROL"):
    time.sleep(1.5)
    drain.send_signal(signal.SIGINT)
drain.wait()
assert until(lambda: not any(os.path.exists(f"/proc/{pid}/fd/0") for pid in leaving), 60), "the shard did not leave"
assert db.execute("SELECT * FROM v").fetchall() == [(1,)]

backup = cluster.freshet("backup", "--to", str(SCRATCH / "after"), check=False)
restores = [cluster.freshet("restore", "--from", str(SCRATCH / "before"), check=False) for _ in range(2)]
db.execute("SET statement_timeout = '20s'")
rows = attempt(db, "SELECT * FROM v")
verdict(
    rows == [(1,)] and not any(done.returncode for done in (backup, *restores)),
    f"backup: {backup.stderr.strip()!r}; restores: {[done.stderr.strip() for done in restores]}; the view gives {rows}; "
    f"stores that run: {[node['name'] for node in cluster.nodes(role='store', up=True)]}",
)
