"""`backup --every` takes no more backups if its machine's clock is set back while it takes one.

Promise: `--every` "keeps the command running" and takes a backup whenever the last is that old (operations/backups.md).
Steps: the command starts under a clock that is a day ahead, as a service may at boot. The clock is put right during its first backup.
  In the control it is put right between two backups.
Expected: a backup every 10 s, as in the control. Got: none after the first, with no message, for as long as the clock was ahead.
Cause (read): `BackupCommand.keepTaking` takes `due` from the wall clock before a backup, and afterwards sleeps until the wall clock gets there.
"""

import os
import signal
import subprocess
import time

from buckets import Bucket
from clocks import going_by
from harness import SCRATCH, Cluster, _cleanups, until, verdict

bucket = Bucket()
cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=3000)
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY); INSERT INTO a.t VALUES (1)")


def backups(prefix, during):
    clock, said = SCRATCH / f"{prefix}.clock", SCRATCH / f"{prefix}.out"
    clock.write_text("+1d")
    words = ["--dir", cluster.dir, "--to", f"s3://backups/{prefix}", "--key-file", bucket.key, "--every", "10s"]
    # A backup of real size takes minutes. This one lasts because the bucket is slow.
    bucket.process.send_signal(signal.SIGSTOP)
    with said.open("w") as out:
        command = subprocess.Popen(["./freshet", "backup", *words], env={**os.environ, **going_by(clock)}, stdout=out)
    _cleanups.append(command.kill)
    time.sleep(15)
    if during:
        clock.write_text("+0")
        time.sleep(2)
    bucket.process.send_signal(signal.SIGCONT)

    def count():
        return said.read_text().count("It is in")

    assert until(count, 90), "no first backup"
    if not during:
        assert until(lambda: count() > 1, 60), "no second backup"
        time.sleep(2)
        clock.write_text("+0")
    first = count()
    until(lambda: count() >= first + 2, 60)
    assert command.poll() is None, "the command ended"
    command.kill()
    return count() - first


assert backups("control", during=False) >= 2, "the control stopped too"
later = backups("during", during=True)
verdict(later >= 2, f"{later} more backups in a minute, where one was due every 10 s")
