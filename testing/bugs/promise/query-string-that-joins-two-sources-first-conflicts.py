"""A query string that joins two sources and then writes still gets 40001, after 20 reruns.

Promise: docs/guides/transactions.md, "Nor do writes that arrive together with their commit [conflict]: one query string". 6ce9422d meant to settle that for reads before the write.
Steps: one plain writer updates a row of a. One client sends "SELECT ... FROM a.t JOIN b.t; UPDATE a.t ..." ten times.
Expected: no 40001. Got: nearly all fail. They do at 890bf751 too, but sooner.
Cause (by reading): the join is read at the replicas, at a moment, and nothing insists at the primary until checkEarlierReads compares that answer, which is too old by then.
Control: the join replaced by a read of a.t alone, in the same run.
"""

import threading
import time

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "a,b", "--workers", "1", memory_mb=4000)
db = cluster.connect(prepare_threshold=None)
for source in "ab":
    db.execute(f"CREATE TABLE {source}.t (id int PRIMARY KEY, n bigint); INSERT INTO {source}.t VALUES (1, 0)")
WRITE = "UPDATE a.t SET n = n + 1 WHERE id = 1"


def write():
    connection = cluster.connect(2)
    while not connection.closed:
        attempt(connection, WRITE)
        time.sleep(0.002)


threading.Thread(target=write, daemon=True).start()
time.sleep(1)
READS = {"control": "SELECT * FROM a.t", "join": "SELECT * FROM a.t JOIN b.t USING (id)"}
failed = {name: sum("40001" in attempt(db, f"{read}; {WRITE}") for _ in range(10)) for name, read in READS.items()}
verdict(not any(failed.values()), f"of 10, these got 40001: {failed}")
