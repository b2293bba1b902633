"""One flipped bit on one voter's disk silently loses acknowledged rows.

Promise 1 (an acknowledged change is saved, through any crash). docs/internals/replication.md: flipped bits and "files that
rot while it runs" are found, and the member catches up. docs/internals/storage.md: a start verifies a map before it uses it.
Steps: load a table that spills. On one follower, flip one bit in the length of a record of the spilled map's live MANIFEST, in its
scratch folder. Let it take a checkpoint, restart it, and let it become the primary. (The small settings only save loading 200 MB.)
Expected: the damage is found, the voter fetches its peers' data, and the table has every row.
Got: the checkpoint copies the manifest and only then computes its checksum. RocksDB takes the damage for a torn write, and opens
the map as it was before its last spills. The voter is ready, logs no warning, and as primary answers without thousands of rows.
"""

import struct
import time
from pathlib import Path

from harness import Cluster, attempt, until, verdict

ROWS = 40_000
cluster = Cluster(
    "--sources", "a", "--workers", "2", "--set", "storage.memory_bytes=2MB", "--set", "consensus.checkpoint_bytes=1MB"
)
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY, pad text); CREATE TABLE a.tick (id int PRIMARY KEY, pad text)")
db.execute("INSERT INTO a.tick VALUES (1, '')")
for start in range(0, ROWS, 1000):
    db.execute(f"INSERT INTO a.t SELECT g, repeat('x', 150) FROM generate_series({start}, {start + 999}) g")
time.sleep(2)

victim = cluster.nodes(role="source", leader=False)[0]
manifest = max(Path(victim["dir"]).glob("scratch/*/MANIFEST-*"), key=lambda file: file.stat().st_size)
data, at, last = manifest.read_bytes(), 0, 0
while at < len(data):  # A record is a checksum of 4 bytes, a length of 2, a type of 1, and its contents.
    last, at = at, at + 7 + struct.unpack_from("<H", data, at + 4)[0]
with manifest.open("r+b") as file:
    file.seek(last + 5)
    file.write(bytes([data[last + 5] ^ 0x10]))

for n in range(150):  # Enough log for a few checkpoints, and nothing to spill.
    attempt(db, f"UPDATE a.tick SET pad = repeat('{n % 10}', 40000)")
time.sleep(2)
for node in cluster.nodes(name=victim["name"]):
    if node["pid"]:
        cluster.kill(node)
time.sleep(1)
cluster.freshet("start", victim["name"], check=False)


def victim_leads():
    if not until(lambda: len(cluster.nodes(role="source", ready=True)) == 3, 60):
        return False
    leaders = cluster.nodes(role="source", leader=True)
    if [node["name"] for node in leaders] == [victim["name"]]:
        return True
    for node in leaders:
        cluster.pause(node)
        time.sleep(1.5)
        cluster.resume(node)
    return False


assert until(victim_leads, 180), "the voter never became the primary"
count = attempt(db, "SELECT count(*) FROM a.t")
verdict(
    count == [(ROWS,)],
    f"{ROWS} rows were acknowledged, and the table has {count}; "
    f"logs that speak of damage: {cluster.logs_with('damage')}",
)
