"""A gateway that is slow to take a view's first copy serves that view wrongly from then on, if the view had spilled just once.

Promise 2 (a view equals its query at its frontier). docs/operations/faults.md: a paused gateway costs time, never a right answer.
Steps: a view spills once in its store. Gateway 2 starts to copy it, and is paused. Half of the rows are deleted, the view grows until
the store compacts its files, and the deleted rows are inserted again. Gateway 2 goes on. Read the view through both gateways.
(The small storage.memory_bytes only saves loading gigabytes.)
Expected: the same rows through both.
Got: gateway 2 lacks rows for as long as it follows the view. The store's image is a RocksDB snapshot at sequence number 0, which a
compaction does not respect, so the copy lacked the deleted rows; the deletes and inserts that were replayed on it then cancel.
"""

import threading
import time
from pathlib import Path

from harness import Cluster, attempt, until, verdict

ROWS, MORE = 1100, 9000
cluster = Cluster(
    "--sources",
    "a",
    "--workers",
    "2",
    "--set",
    "storage.memory_bytes=4MB",
    "--set",
    "store.history_bytes=100MB",
    memory_mb=5000,
)
db, slow = cluster.connect(1), cluster.connect(2)
db.execute("CREATE TABLE a.t (id int PRIMARY KEY)")
db.execute(
    "CREATE MATERIALIZED VIEW v AS SELECT id, repeat(id::text || '.', 4000 / (length(id::text) + 1)) AS pad FROM a.t"
)
gateway = next(node for node in cluster.nodes(role="gateway") if node["name"].endswith("2"))


def change(sql, first, end):
    """In steps of under 512 KB. A bigger one would make the store go on in a copy of the view's files."""
    for start in range(first, end, 50):
        db.execute(sql.format(start, start + 49))
        time.sleep(0.06)


def received():
    return int(Path(f"/proc/{gateway['pid']}/io").read_text().split()[1])


INSERT = "INSERT INTO a.t SELECT g FROM generate_series({}, {}) g ON CONFLICT DO NOTHING"
change(INSERT, 0, ROWS)
time.sleep(2)
before = received()
reader = threading.Thread(target=attempt, args=(slow, "SELECT count(*) FROM v"), daemon=True)
reader.start()
while received() - before < 400_000 and reader.is_alive():
    pass
cluster.pause(gateway)

change("DELETE FROM a.t WHERE id % 2 = 0 AND id BETWEEN {} AND {}", 0, ROWS)
change(INSERT, ROWS, ROWS + MORE)
change(INSERT, 0, ROWS)
time.sleep(2)
cluster.resume(gateway)
reader.join(60)

COUNT = "SELECT count(*), count(DISTINCT id) FROM v"
want = [(ROWS + MORE, ROWS + MORE)]
assert until(lambda: attempt(db, COUNT) == want, 30), f"gateway 1 has {attempt(db, COUNT)}"
got = attempt(cluster.connect(2), COUNT)
verdict(got == want, f"the view has {ROWS + MORE} rows, and gateway 2 counts {got}")
