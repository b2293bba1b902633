"""`backup --every` keeps some threads and files of each backup that it has taken.

Promise: docs/operations/backups.md, "`--every` keeps the command running".
Steps: let it take 45 backups of a small cluster.
Expected: it holds as much after the last as after the fifteenth.
Got: one more thread and four more files for each backup.
"""

import os
import re
import subprocess
from collections import Counter
from contextlib import suppress
from pathlib import Path

from buckets import Bucket
from harness import Cluster, _cleanups, verdict

bucket, cluster = Bucket(), Cluster("--sources", "s")
cluster.connect().execute("CREATE TABLE s.t (id int PRIMARY KEY); INSERT INTO s.t SELECT generate_series(1, 1000)")
words = f"backup --to s3://backups/often --key-file {bucket.key} --every 1s --keep 2 --dir {cluster.dir}".split()
command = subprocess.Popen([cluster.launcher, *words], stdout=subprocess.PIPE, text=True)
_cleanups.append(command.kill)


def held_after(backups):
    for _ in range(backups):
        next(line for line in command.stdout if line.startswith("It is in"))
    names = []
    for path in *Path(f"/proc/{command.pid}").glob("task/*/comm"), *Path(f"/proc/{command.pid}").glob("fd/*"):
        with suppress(OSError):
            names.append(path.read_text().strip() if path.name == "comm" else os.readlink(path))
    return Counter(re.sub(r"\d+", "", name) for name in names)


before, after = held_after(15), held_after(30)
verdict(after.total() < before.total() + 20, f"30 more backups left {dict(after - before)}")
