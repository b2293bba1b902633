"""`backup`, given a copy of the cluster file, saves a restore on one machine that has not finished, with no tables.

Promise: P59 (a backup holds all definitions and every table), P205, P252 (commands work from any copy of the file), and
the changelog: "No command opens an unfinished restore".
Steps: kill `restore --new-history` while it loads rows. Its nodes run on. Run `backup` from a folder with a copy of its
cluster file.
Expected: it refuses, as it does in the restore's own folder, and on several machines.
Got: it succeeds, and saves 0 rows of 0 tables, with checksums that pass.
Cause: Backup.requireRestored takes a file with gateways for a finished restore. On one machine the file has them from
the start, and the only sign is the mark in the restore's own folder.
Control: BUG_CONTROL=1 lets the restore finish.
"""

import os
import shutil
import subprocess

from harness import PORT, SCRATCH, Cluster, _cleanups, until, verdict

cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=3500)
cluster.connect().execute("CREATE TABLE a.t (id int PRIMARY KEY); INSERT INTO a.t SELECT generate_series(1, 100000)")
cluster.freshet("backup", "--to", str(SCRATCH / "backup"))
cluster.down()
new, copy = SCRATCH / "new", SCRATCH / "copy"


def freshet(*words, folder=new):
    words = [cluster.launcher, *words, "--dir", folder]
    return subprocess.Popen(words, env=cluster.env, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)


def has_leader(group):
    return any("Elected" in log.read_text() for log in new.glob(f"logs/{group}-?.log"))


_cleanups.append(lambda: freshet("down").communicate())
restore = freshet("restore", "--new-history", "--from", SCRATCH / "backup", "--port", str(PORT + 100))
if not os.environ.get("BUG_CONTROL"):
    assert until(lambda: has_leader("a"), 180)
    restore.kill()
restore.communicate()
assert os.environ.get("BUG_CONTROL") or (new / "unfinished-restore").exists()
assert until(lambda: has_leader("controller"), 180)

copy.mkdir()
shutil.copy(new / "cluster.json", copy)
said, _ = freshet("backup", "--to", SCRATCH / "again", folder=copy).communicate()
assert "Saved" in said or "not finished" in said, said
verdict("Saved 100000 rows" in said or "not finished" in said, f"backup said {said!r}")
