"""`restore --new-history`, run twice, stops and deletes the cluster that the first run has finished, with its acknowledged commits. Both exit with 0.

Promise: P1; docs/operations/backups.md, "Each can be interrupted and run again", and "a new history needs a new folder".
Steps: start a restore. While it runs, start the same command again. The second is slow while it verifies the backup's rows, which for a big backup
takes minutes: here it is paused there (SIGSTOP, as by Ctrl-Z). The first finishes, and a client commits a row. The second goes on.
Expected: the second fails with "another restore is running" or "exists already", and the row stays.
Got: the second kills the serving cluster, deletes its folders, and loads the backup again. The row is gone.
CONTROL=1 starts the second run after the first has finished.
"""

import os
import signal
import subprocess
import time
from pathlib import Path

from harness import SCRATCH, Cluster, until, verdict

cluster = Cluster("--sources", "a", "--workers", "2")
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY, v text)")
for i in range(10):
    db.execute(f"INSERT INTO a.t SELECT g, md5(g::text) FROM generate_series({i * 30000 + 1}, {i * 30000 + 30000}) g")
cluster.freshet("backup", "--to", str(SCRATCH / "backup"))
cluster.down()
cluster.dir = SCRATCH / "new"


def restore():
    words = "restore", "--from", SCRATCH / "backup", "--new-history", "--dir", cluster.dir
    return subprocess.Popen(["./freshet", *words], env=cluster.env)


def reads_rows(process):
    """A piece of rows is open only for an instant, but the library that unpacks it stays."""
    try:
        return "libzstd" in Path(f"/proc/{process.pid}/maps").read_text() or any(
            os.readlink(fd).endswith("a.rows.gz") for fd in Path(f"/proc/{process.pid}/fd").iterdir()
        )
    except OSError:
        return False


first, second = restore(), None
if not os.environ.get("CONTROL"):
    assert until((cluster.dir / "cluster.json").exists, 60)
    second = restore()
    while second.poll() is None and not reads_rows(second):
        time.sleep(0.002)
    second.send_signal(signal.SIGSTOP)
assert first.wait() == 0, "the first restore failed"
cluster.connect().execute("INSERT INTO a.t VALUES (0, 'acknowledged')")
second = second or restore()
second.send_signal(signal.SIGCONT)
second.wait()
rows = cluster.connect().execute("SELECT v FROM a.t WHERE id = 0").fetchall()
verdict(bool(rows), f"the second restore exited with {second.returncode}, and the acknowledged row reads {rows}")
