"""A `restore --new-history` that is interrupted leaves nothing that looks like a restored cluster, or can be run again.

Promise: docs/operations/backups.md: the command gives "everything, as a new cluster". NewHistory.start: "If that fails, no folder is left."
Steps: back up 400,000 rows; `down`; `restore --new-history`; Ctrl-C while it loads.
Expected: no nodes and no folder are left, or the same command finishes the job, or `up` says that the restore is unfinished.
Got: every node runs on, on the old cluster's port and with its password. The command refuses to run again, and `up` reports a healthy
cluster that takes clients and has no tables.
"""

import signal
import subprocess
import time

from harness import SCRATCH, Cluster, attempt, verdict

cluster = Cluster("--sources", "a", "--workers", "2")
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY, pad text)")
for k in range(4):
    db.execute(
        f"INSERT INTO a.t SELECT i, md5(i::text) FROM generate_series({k * 100000 + 1}, {k * 100000 + 100000}) i"
    )
cluster.freshet("backup", "--to", str(SCRATCH / "backup"))
cluster.down()
cluster.dir = SCRATCH / "restored"
words = ["restore", "--from", str(SCRATCH / "backup"), "--new-history"]
restore = subprocess.Popen(
    ["./freshet", *words, "--dir", cluster.dir],
    env=cluster.env,
    preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
)
while sum(log.stat().st_size for log in cluster.dir.glob("a-1/raft/entries/*.log")) < 2_000_000:
    assert restore.poll() is None, "the restore ended too soon"
    time.sleep(0.01)
restore.send_signal(signal.SIGINT)
assert restore.wait() != 0, "the restore ended too soon"
again = cluster.freshet(*words, check=False)
up = cluster.freshet("up", check=False)
if up.returncode:
    verdict(True, f"up refuses: {up.stderr.strip()}")
rows = attempt(cluster.connect(), "SELECT count(*) FROM a.t")
verdict(
    rows == [(400000,)], f"run again: {again.stderr.strip()!r}; up: {up.stdout.splitlines()[0]!r}; the table: {rows}"
)
