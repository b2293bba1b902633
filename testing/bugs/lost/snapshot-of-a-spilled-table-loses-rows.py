"""A snapshot that is read slowly loses rows that were deleted after it was taken, if its table had spilled just once.

Promises 2 and 6. docs/guides/transactions.md: anything in BEGIN READ ONLY sees one real moment. A view's fill, a backup and a new
replica's copy read the same images.
Steps, with default settings and no fault: load 44 MB into a table, which then has spilled once. Open a cursor on it in BEGIN READ ONLY, and
fetch one row. Another session deletes half of the rows, and adds 480 MB of new ones. Fetch the rest.
Expected: the 11,000 rows that the table had at the transaction's moment.
Got: thousands are missing, and there is no error. A map's first file is ingested at RocksDB's sequence number 0, and a compaction takes a
snapshot at 0 for none: it drops a deleted key together with the version that the snapshot needs.
"""

import time

from harness import Cluster, attempt, verdict

ROWS = 11_000
cluster = Cluster("--sources", "a", "--workers", "2")
db, report = cluster.connect(), cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY, pad text)")


def insert(first, end):
    for start in range(first, end, 100):
        db.execute(f"INSERT INTO a.t SELECT g, repeat('x', 4000) FROM generate_series({start}, {start + 99}) g")


insert(0, ROWS)
time.sleep(2)
report.execute("BEGIN READ ONLY")
report.execute("DECLARE c CURSOR FOR SELECT id, pad FROM a.t")
seen = [row[0] for row in report.execute("FETCH 1 FROM c")]

db.execute("DELETE FROM a.t WHERE id % 2 = 0")
insert(ROWS, ROWS + 120_000)
time.sleep(5)

rest = attempt(report, "FETCH ALL FROM c")
if isinstance(rest, str):
    verdict(True, f"the read was refused: {rest}")
seen += [row[0] for row in rest]
verdict(
    sorted(seen) == list(range(ROWS)),
    f"the table had {ROWS} rows at the transaction's moment, and the cursor gave {len(seen)}",
)
