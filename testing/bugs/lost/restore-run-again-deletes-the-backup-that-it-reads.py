"""A restore that is run again deletes all that was put in its folder meanwhile, even the backup that it is to read.

Promise: P208 (a restore can be interrupted and run again), and docs/operations/backups.md: "A finished one is never
overwritten".
Steps: `restore --new-history --dir new --machines ...` waits for its agents, and is interrupted. The operator takes a
fresher backup to new/latest, saves a note beside it, and restores that backup into the same folder.
Expected: the restore works or is refused, and the backup and the note stay. Got: it verifies the backup, deletes it and
the note, fails for want of the backup, and removes the folder.
Cause: NewHistory.clear deletes all that is beside the mark, whoever made it. Only `backup` keeps to its own names.
Control: BUG_CONTROL=1 leaves the interrupted restore out, and the folder is then refused.
"""

import os
import subprocess

import harness
from harness import PORT, SCRATCH, Cluster, verdict

cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=3500)
cluster.connect().execute("CREATE TABLE a.t (id int PRIMARY KEY); INSERT INTO a.t VALUES (1)")
new, first = SCRATCH / "new", SCRATCH / "first"
restore = [cluster.launcher, "restore", "--new-history", "--dir", new, "--port", str(PORT + 100), "--from"]
harness._cleanups.append(lambda: subprocess.run([cluster.launcher, "down", "--dir", new], capture_output=True))
if not os.environ.get("BUG_CONTROL"):
    cluster.freshet("backup", "--to", str(first))
    with subprocess.Popen([*restore, first, "--machines", "127.0.0.[1-3]"], stdout=subprocess.PIPE) as waiting:
        said = waiting.stdout.readline()
        waiting.terminate()
    assert said.startswith(b"Copy"), said

cluster.connect().execute("INSERT INTO a.t VALUES (2)")
cluster.freshet("backup", "--to", str(new / "latest"))
(new / "notes.txt").write_text("mine")
cluster.down()
again = subprocess.run([*restore, new / "latest"], env=cluster.env, capture_output=True, text=True)
kept, noted = (new / "latest/SHA256SUMS").exists(), (new / "notes.txt").exists()
verdict(kept and noted, f"the backup is kept: {kept}; the note is kept: {noted}; restore said {again.stderr!r}")
