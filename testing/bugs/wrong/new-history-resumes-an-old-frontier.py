"""A new history resumes a subscriber of the old one, if the view reads only PostgreSQL or nothing. Its rows are then wrong for good.

Promise: P61 and docs/operations/backups.md, "old frontiers are refused with 72000"; P31 and P32. docs/operations/backups.md: a new history "can run beside the old one".
Steps: a view over a followed table, and a view of constants. Back up. Replace both views, with the same columns. Restore the backup with --new-history
beside the old cluster. Commit in PostgreSQL. A subscriber of the old cluster moves to the new one with AFTER its last frontier, as the examples do.
Expected: 72000, or lines that sum to the view.
Got: it is resumed. It holds (1,1000) and (2,2000) of the old cluster's definition and gets (3,30) of the new one's, whose view has (1,10), (2,20), (3,30).
The view of constants did the same with AFTER '', and that needs no overlap of the two clusters.
Cause: only built-in sources get fresh positions (LogPoint.origin, history.base), so both histories publish the same LSNs. NewHistory.definitions
(cli/.../backup/NewHistory.java:236) makes the views afresh with no tombstone, and nothing else in a frontier tells the histories apart.
Repeated: 2 of 2 runs at 890bf751, and once in another script.
Control: CONTROL=1 replaces no view. The resumed subscriber's sum is right (though it still gets no 72000).
"""

import collections
import copy
import os
import select
import time

import harness
from harness import PORT, SCRATCH, Cluster, Postgres, until, verdict


def follow(cluster, what, rows):
    """Adds two seconds of a subscription to `rows`, and gives the last frontier or the SQLSTATE."""
    with cluster.connect() as connection:
        raw, frontier, end = connection.pgconn, None, time.monotonic() + 2
        first = raw.exec_(f"COPY (SUBSCRIBE {what}) TO STDOUT".encode())
        state = first.error_field(ord("C"))
        while not state and time.monotonic() < end:
            size, line = raw.get_copy_data(1)
            if size > 0:
                frontier, count, *values = bytes(line).decode().rstrip("\n").split("\t")
                rows[tuple(values)] += int(count)
            elif size < 0:
                state = raw.get_result().error_field(ord("C"))
            elif select.select([raw.socket], [], [], 0.1)[0]:
                raw.consume_input()
        connection.close()
        return state.decode() if state else frontier


server = Postgres()
upstream = server.connect()
upstream.execute(
    "CREATE TABLE t (id int PRIMARY KEY, x int); INSERT INTO t VALUES (1, 10); CREATE PUBLICATION f FOR TABLE t"
)
old = Cluster("--sources", "", "--workers", "2", memory_mb=4000)
db = old.connect()
db.execute(f"CREATE SOURCE s FROM POSTGRES (primary '{server.url}', publication 'f')")
db.execute("CREATE MATERIALIZED VIEW v AS SELECT id, x FROM s.t")
db.execute("CREATE MATERIALIZED VIEW rate AS SELECT 1 AS x")
db.execute("SELECT * FROM v")
old.freshet("backup", "--to", str(SCRATCH / "backup"))
if not os.environ.get("CONTROL"):
    db.execute("CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT id, x * 100 AS x FROM s.t")
    db.execute("CREATE OR REPLACE MATERIALIZED VIEW rate AS SELECT 2 AS x")

new = copy.copy(old)
new.dir, new.port = SCRATCH / "new", PORT + 100
harness._cleanups.append(new.down)
new.freshet("restore", "--from", str(SCRATCH / "backup"), "--new-history", "--port", str(new.port))
restored = new.connect()
restored.execute("SELECT * FROM v")
upstream.execute("INSERT INTO t VALUES (2, 20)")
assert until(lambda: all(len(c.execute("SELECT * FROM v").fetchall()) == 2 for c in (db, restored)), 30)

sums = {view: collections.Counter() for view in ("v", "rate")}
frontiers = {view: follow(old, view, rows) for view, rows in sums.items()}
old.down()
upstream.execute("INSERT INTO t VALUES (3, 30)")
assert until(lambda: len(restored.execute("SELECT * FROM v").fetchall()) == 3, 30)
wrong = []
for view, rows in sums.items():
    if follow(new, f"{view} AFTER '{frontiers[view]}'", rows) != "72000":
        truth = sorted(tuple(map(str, row)) for row in restored.execute(f"SELECT * FROM {view}"))
        if sorted(rows.elements()) != truth:
            wrong.append(
                f"{view} AFTER '{frontiers[view]}' sums to {sorted(rows.elements())}, and the view has {truth}"
            )
verdict(not wrong, "; ".join(wrong) or "every subscriber was refused, or is right")
