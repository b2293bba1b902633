"""A backup that is run again deletes a finished backup, and any other file, that was put in its folder meanwhile.

Promise: docs/operations/backups.md ("A finished one is never overwritten").
Steps: `backup --to backups` is interrupted with Ctrl-C. `backup --to backups/monday` succeeds, and a note is saved beside it.
Then `backup --to backups` is run again, as by a script whose `backups/$DAY` has an empty variable.
Expected: one of the two is refused, or Monday's backup and the note stay. Got: both are deleted without a word.
Cause: UnfinishedMark.clear deletes all that is beside the mark, whoever made it. 0.4.0 refuses every folder that exists.
Control: BUG_CONTROL=1 leaves the interrupted backup out.
"""

import os
import signal
import subprocess
import time

from harness import SCRATCH, Cluster, verdict

cluster = Cluster("--sources", "a", "--workers", "2", memory_mb=3500)
cluster.connect().execute("CREATE TABLE a.t (id int PRIMARY KEY); INSERT INTO a.t SELECT generate_series(1, 50000)")
to = SCRATCH / "backups"
if not os.environ.get("BUG_CONTROL"):
    signal.signal(signal.SIGINT, signal.default_int_handler)
    first = subprocess.Popen([cluster.launcher, "backup", "--dir", cluster.dir, "--to", to], env=cluster.env)
    while not (to / "a.rows.gz").exists():
        assert first.poll() is None, "it failed"
        time.sleep(0.001)
    first.send_signal(signal.SIGINT)
    first.wait()
    assert not (to / "SHA256SUMS").exists(), "it had finished"
monday = cluster.freshet("backup", "--to", str(to / "monday"), check=False)
(to / "notes.txt").write_text("mine")
again = cluster.freshet("backup", "--to", str(to), check=False)
kept, noted = (to / "monday/SHA256SUMS").exists(), (to / "notes.txt").exists()
verdict(
    (kept or monday.returncode != 0) and noted,
    f"Monday's exit: {monday.returncode}; the last one's: {again.returncode}; Monday's is kept: {kept}; the note is kept: {noted}",
)
