"""One flipped bit on the view store's leader stalls its views for good. The node stays the leader, and says that it is ready.

Promise: docs/operations/faults.md: one node with flipped bits is "as if it had been killed", and no subscriber falls more than 2 s behind.
docs/internals/replication.md: "files that rot while it runs" are found.
Steps: a view spills in its store. On the leader, flip one bit in the type of the empty record at the start of the spilled map's live
MANIFEST. Commit one transaction that adds over 512 KB to the view, and more rows after it. Wait 30 s.
(The small storage.memory_bytes only saves loading 300 MB.)
Expected: the damage is found, another voter leads, and the view has every row.
Got: the view stops. The next spill opens a copy of the map from that manifest, and RocksDB.open spins for ever on the record. The spill
never ends, so the voter applies nothing more once its memory is full.
"""

import struct
import time
from pathlib import Path

from harness import Cluster, attempt, until, verdict

cluster = Cluster("--sources", "a", "--workers", "2", "--set", "storage.memory_bytes=2MB", memory_mb=5000)
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY)")
db.execute("CREATE MATERIALIZED VIEW v AS SELECT id, repeat('x', 1000) AS pad FROM a.t")
db.execute("SET statement_timeout = '3s'")


def insert(first, end, each):
    for start in range(first, end, each):
        attempt(db, f"INSERT INTO a.t SELECT generate_series({start}, {start + each - 1})")
        time.sleep(0.08)
    time.sleep(1)


insert(0, 3000, 100)
leader = cluster.nodes(role="store", leader=True)[0]
manifest = max(Path(leader["dir"]).glob("scratch/*/MANIFEST-*"), key=lambda file: file.stat().st_mtime)
data, at = manifest.read_bytes(), 0
while length := struct.unpack_from("<H", data, at + 4)[
    0
]:  # A record is a checksum of 4 bytes, a length of 2, a type of 1, and its contents.
    at += 7 + length
with manifest.open("r+b") as file:
    file.seek(at + 6)
    file.write(bytes([data[at + 6] ^ 0x04]))
insert(3000, 4000, 1000)
insert(4000, 10_000, 200)

want = attempt(db, "SELECT count(*) FROM a.t")
until(lambda: attempt(db, "SELECT count(*) FROM v") == want, 30)
count = attempt(db, "SELECT count(*) FROM v")
stores = [(node["name"], node.get("ready"), node.get("leader")) for node in cluster.nodes(role="store")]
verdict(
    count == want,
    f"the table has {want} rows, and the view {count}; {leader['name']} was damaged; (store, ready, leader): {stores}",
)
