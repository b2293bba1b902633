"""The new release's commands don't notice that the running nodes are of the release before: they hang, crash nodes, or report what they have not done.

Promise: P87; P45 ("No fault stops another node"); docs/operations/upgrading.md, "Upgrading", whose first step is a backup of the running old cluster. In a checkout,
`git pull` makes ./freshet the new release.
Steps: start a cluster with 6086a119. With the new ./freshet, run backup, up, restart and restore.
Expected: each works, or exits with one line that says that the cluster is of another release, and changes nothing.
Got: `backup` prints nothing and never ends (75 s seen). `up` says "18 nodes are up", and all are still the old release. `restart` makes the three nodes that it asks die of
"an unexpected failure ... report this as a bug" (CodecException), and says that they are "not answering". `restore` says "The view stores are restored", but has
started format-4 stores that the old controller can't talk to: no view can be read, while `status` has every node ready, and the old release can't open those folders.
(`apply --workers 3` likewise adds a new-release worker, and reports success.)
Cause: AdminMessages got GetStart (tag 11) with no new protocol version, so Steering.restart's client.starts() kills an old node. "controller" is still v2 while "controller/watch"
is v3, so ControllerClient.refreshCatalog gets its answer and waits in cache.whenAt with no limit (Backup.java:78). No command compares its release with the nodes'.
Repeated: 1 of 1 run at 890bf751, and each part once more in other scripts.
Control: CONTROL=1 runs the same commands with the old launcher. It passes.
"""

import os
import subprocess

from harness import SCRATCH, Cluster, attempt, release, verdict

old = release("6086a119")
cluster = Cluster("--sources", "a", "--workers", "2", memory_mb=4000, launcher=old)
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY)")
db.execute("INSERT INTO a.t VALUES (1)")
db.execute("CREATE MATERIALIZED VIEW v AS SELECT id FROM a.t")
cluster.freshet("backup", "--to", str(SCRATCH / "old-backup"))
launcher = old if os.environ.get("CONTROL") else "./freshet"
faults = []


def command(*words, seconds):
    try:
        done = subprocess.run(
            [launcher, *words, "--dir", cluster.dir], env=cluster.env, capture_output=True, text=True, timeout=seconds
        )
        print(words[0], done.returncode, (done.stderr or done.stdout).strip()[-200:])
    except subprocess.TimeoutExpired:
        faults.append(f"{words[0]} had not ended after {seconds} s")


command("backup", "--to", SCRATCH / "backup", seconds=45)
command("restart", seconds=240)
if crashed := cluster.logs_with("unexpected failure"):
    faults.append(f"restart crashed {crashed}")
cluster.up()
command("restore", "--from", SCRATCH / "old-backup", seconds=120)
rows = attempt(cluster.connect(options="-c statement_timeout=20000"), "SELECT * FROM v")
if rows != [(1,)]:
    faults.append(f"after restore the view gives {rows}")
verdict(not faults, "; ".join(faults) or "every command worked, or was refused")
