"""A cursor over a big view, in a read-only transaction, silently loses rows, with no fault at all.

Promise: docs/guides/transactions.md: anything in BEGIN READ ONLY sees one real moment. docs/internals/view-stores.md: it "can last any time".
Steps: begin a read-only transaction and read the view. Delete some of the view's rows, so that the gateway's sum of the changes since the
transaction's moment spills once. Open a cursor and fetch a row. Put the rows back, and let the view grow. Fetch the rest.
(The small storage.memory_bytes only saves loading gigabytes.)
Expected: the rows that the view had at the transaction's moment.
Got: rows are missing. The cursor's image of that sum is a RocksDB snapshot at sequence number 0, which a compaction does not respect.
"""

import time

from harness import Cluster, attempt, verdict

ROWS, DELETED, MORE = 12_000, 700, 9000
INSERT = "INSERT INTO a.t SELECT g FROM generate_series({}, {}) g"
cluster = Cluster("--sources", "a", "--workers", "2", "--set", "storage.memory_bytes=12MB", memory_mb=5000)
db, report = cluster.connect(), cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY); CREATE TABLE a.tick (id int PRIMARY KEY, n int)")
db.execute("INSERT INTO a.tick VALUES (1, 0)")
db.execute(INSERT.format(0, ROWS - 1))
db.execute(
    "CREATE MATERIALIZED VIEW v AS SELECT id, repeat(id::text || '.', 4000 / (length(id::text) + 1)) AS pad FROM a.t"
)


def change(sql, first, end):
    for start in range(first, end, 100):
        db.execute(sql.format(start, start + 99))
        time.sleep(0.1)
    for _ in range(12):  # The gateway adds a step to the sum once a later one shows it to be 4 s old.
        db.execute("UPDATE a.tick SET n = n + 1")
        time.sleep(0.5)


report.execute("BEGIN READ ONLY")
report.execute("SELECT count(*) FROM v")
change("DELETE FROM a.t WHERE id BETWEEN {} AND {}", 0, DELETED)
report.execute("DECLARE c CURSOR FOR SELECT id, pad FROM v")
seen = [row[0] for row in report.execute("FETCH 1 FROM c")]
change(INSERT, 0, DELETED)
change(INSERT, ROWS, ROWS + MORE)

while rest := attempt(report, "FETCH 1000 FROM c"):
    if isinstance(rest, str):
        verdict(True, f"the read was refused: {rest}")
    seen += [row[0] for row in rest]
verdict(
    sorted(seen) == list(range(ROWS)),
    f"the view had {ROWS} rows at the transaction's moment, and the cursor gave {len(seen)}",
)
