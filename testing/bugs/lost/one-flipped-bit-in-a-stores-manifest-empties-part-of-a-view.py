"""One flipped bit on the view store's leader takes rows out of a view, without any restart or checkpoint.

Promise 2. docs/internals/replication.md: "files that rot while it runs" are found. docs/internals/storage.md: "Every block
that is read is verified".
Steps: a view spills a few times in its store. On the leader, flip one bit in the length of the last record of the spilled map's live
MANIFEST. Commit one transaction that adds over 512 KB to the view, and more rows after it. Read the view through a gateway that has
not read it yet. (The small storage.memory_bytes only saves loading 300 MB.)
Expected: the damage is found and the node stops, or the view is right.
Got: the view lacks rows, and nothing is logged. A staged step forks the view, whose next spill opens a copy of the map (DiskMap.copy)
from the manifest on disk. RocksDB takes the damage for a torn write, and opens the map as it was a spill earlier.
"""

import struct
import time
from pathlib import Path

from harness import Cluster, attempt, until, verdict

cluster = Cluster("--sources", "a", "--workers", "2", "--set", "storage.memory_bytes=2MB", memory_mb=5000)
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY)")
db.execute("CREATE MATERIALIZED VIEW v AS SELECT id, repeat('x', 1000) AS pad FROM a.t")


def insert(first, end, each):
    for start in range(first, end, each):
        db.execute(f"INSERT INTO a.t SELECT generate_series({start}, {start + each - 1})")
        time.sleep(0.1)
    time.sleep(2)


insert(0, 6000, 100)
leader = cluster.nodes(role="store", leader=True)[0]
manifest = max(Path(leader["dir"]).glob("scratch/*/MANIFEST-*"), key=lambda file: file.stat().st_mtime)
data, at, last = manifest.read_bytes(), 0, 0
while at < len(data):  # A record is a checksum of 4 bytes, a length of 2, a type of 1, and its contents.
    last, at = at, at + 7 + struct.unpack_from("<H", data, at + 4)[0]
with manifest.open("r+b") as file:
    file.seek(last + 5)
    file.write(bytes([data[last + 5] ^ 0x10]))
insert(6000, 7000, 1000)
insert(7000, 10_000, 100)

until(lambda: attempt(db, "SELECT count(*) FROM v") == [(10_000,)], 10)
count = attempt(db, "SELECT count(*) FROM v")
verdict(
    count == [(10_000,)],
    f"the table has {attempt(db, 'SELECT count(*) FROM a.t')} rows, and the view {count}; "
    f"logs that speak of damage: {cluster.logs_with('damage')}",
)
