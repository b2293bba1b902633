"""A backup that was killed is refused when it is run again.

Promise: P63 ("An interrupted command can be run again").
Steps: pause a backup once it has a file of rows, and run the same command beside it. Kill the first, and run it again, twice.
Expected: the one beside it is refused and deletes nothing. The next succeeds, and the last is refused.
Got: "exists already" from all three.
Cause: nothing told an unfinished backup from a finished one, or from one that is being written.
"""

import signal
import subprocess
import time

from harness import SCRATCH, Cluster, verdict

cluster = Cluster("--sources", "a", "--workers", "2", memory_mb=3500)
cluster.connect().execute("CREATE TABLE a.t (id int PRIMARY KEY); INSERT INTO a.t SELECT generate_series(1, 50000)")
to = SCRATCH / "backup"


def again():
    return cluster.freshet("backup", "--to", str(to), check=False)


first = subprocess.Popen([cluster.launcher, "backup", "--dir", cluster.dir, "--to", to], env=cluster.env)
while not (to / "a.rows.gz").exists():
    assert first.poll() is None, "it failed"
    time.sleep(0.001)
first.send_signal(signal.SIGSTOP)
assert not (to / "SHA256SUMS").exists(), "it had finished"
beside = again()
kept = (to / "a.rows.gz").exists()
first.kill()
first.wait()
second, third = again(), again()
whole = subprocess.run(["sha256sum", "--quiet", "-c", "SHA256SUMS"], cwd=to).returncode == 0
verdict(
    beside.returncode != 0 and kept and second.returncode == 0 and third.returncode != 0 and whole,
    f"beside: {beside.stderr.strip()!r}; again: {second.stderr.strip()!r}; once more: {third.stderr.strip()!r}; whole: {whole}",
)
