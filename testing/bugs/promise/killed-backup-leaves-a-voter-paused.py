"""A backup that is killed while it copies a store's follower leaves that voter stopped for good, and no command wakes it.

Promise: P87, P45. docs/operations/backups.md: the follower "is paused while its files are copied".
Steps: a view of 100,000 rows. Start `backup`, and send it and its children SIGKILL (the OOM killer, `timeout -s KILL`, a scheduler's limit) once it has paused a voter. Run it again, then `start`, then `up`.
Expected: the voter goes on, or the repeated backup wakes it.
Got: the shard stays at two voters. Every later backup says "can't spare a voter to copy: start all three first". `start` says "is running already", and `up` waits silently (its limit is 10 minutes).
Cause: Backup.copyShard (cli/.../backup/Backup.java:115) sends SIGSTOP, and only its own finally or shutdown hook sends SIGCONT.
Repeated: 2 of 2 runs at 890bf751.
Control: CONTROL=1 sends SIGTERM at the same point. It passes.
"""

import contextlib
import os
import signal
import subprocess
import time
from pathlib import Path

from harness import SCRATCH, Cluster, verdict

cluster = Cluster("--sources", "a", "--workers", "2", memory_mb=4000)
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY, v text)")
for first in range(0, 100000, 20000):
    db.execute(
        f"INSERT INTO a.t SELECT g, repeat(md5(g::text), 4) FROM generate_series({first + 1}, {first + 20000}) g"
    )
db.execute("CREATE MATERIALIZED VIEW v AS SELECT * FROM a.t")
db.execute("SELECT count(*) FROM v")
stores = cluster.nodes(role="store")


def paused():
    return [node["name"] for node in stores if "State:\tT" in Path(f"/proc/{node['pid']}/status").read_text()]


backup = subprocess.Popen(["./freshet", "backup", "--dir", cluster.dir, "--to", SCRATCH / "first"])
while not (voter := paused()):
    assert backup.poll() is None, "the pause was missed"
    time.sleep(0.001)
for children in Path(f"/proc/{backup.pid}/task").glob("*/children"):
    with contextlib.suppress(OSError):
        for child in children.read_text().split():
            os.kill(int(child), signal.SIGKILL)
backup.send_signal(signal.SIGTERM if os.environ.get("CONTROL") else signal.SIGKILL)
backup.wait()
time.sleep(20)
again = cluster.freshet("backup", "--to", str(SCRATCH / "second"), check=False)
start = cluster.freshet("start", voter[0], check=False)
try:
    up = subprocess.run(["./freshet", "up", "--dir", cluster.dir], capture_output=True, timeout=20).returncode
except subprocess.TimeoutExpired:
    up = "had not ended after 20 s"
verdict(
    not paused() and not again.returncode,
    f"still paused: {paused()}; backup: {again.stderr.strip()!r}; start: {start.stderr.strip()!r}; up: {up}",
)
