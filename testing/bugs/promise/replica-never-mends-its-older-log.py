"""A replica never fetches a damaged part of its older log again, so the kept log is lost when the other replica is next replaced.

Promise: docs/internals/sources.md, of a replica's disk: "Damage is found by checksums, and whatever follows it is fetched again."
docs/operations/faults.md: a node that returns with flipped bits, or with an empty disk, is "as if it had been killed". The log is kept for 15 minutes.
Steps, with default settings: write 80 MB, so that the replicas take a checkpoint. Stop replica 1, flip one bit in its first log file, and
start it. It says that it is ready. Read all changes a few times. Then replica 2 returns with an empty disk, and is ready too.
Expected: freshet.changes gives the last minute's changes, as it does after either fault alone.
Got: 72000, the range is no longer kept. Replica 1 answers "not kept" for the damaged record, logs nothing and mends nothing.
"""

import shutil
import time
from pathlib import Path

from harness import Cluster, attempt, until, verdict

cluster = Cluster("--sources", "a", "--workers", "2", memory_mb=5000)
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY, pad text); INSERT INTO a.t VALUES (1, '')")
for n in range(2000):
    db.execute(f"UPDATE a.t SET pad = repeat('{n % 10}', 20000)")
time.sleep(12)
head = attempt(db, "SELECT head FROM freshet.sources")[0][0]
CHANGES = f"SELECT count(*) FROM freshet.changes('a', 0, {head})"
want = attempt(db, CHANGES)
assert want == [(2001,)], want


def flip(folder):
    file = min(folder.glob("log/*.log"))
    data = bytearray(file.read_bytes())
    data[len(data) // 2] ^= 1
    file.write_bytes(data)


for node, harm in zip(cluster.nodes(role="replica"), (flip, shutil.rmtree), strict=False):
    cluster.kill(node)
    time.sleep(1)
    harm(Path(node["dir"]))
    cluster.freshet("start", node["name"], check=False)
    assert until(lambda: len(cluster.nodes(role="replica", ready=True)) == 2, 60), "the replica did not come back"
    for _ in range(8):
        got = attempt(db, CHANGES)
        time.sleep(1)
verdict(
    got == want,
    f"the log had {want} changes, and now gives {got}; logs that speak of damage: {cluster.logs_with('damage')}",
)
