"""freshet.changes of a PostgreSQL source leaves out acknowledged commits within the range that was asked for, without a word, even under freshet.min_frontier.

Promise (P6, P23; docs/guides/transactions.md, docs/guides/postgres.md): it gives the changes "for after < position <= upto", a range reads the same twice, and under
  freshet.min_frontier a read waits until it reflects that frontier.
Steps: with no fault, commit a row, take pg_current_wal_lsn() as the manual says, SET freshet.min_frontier to it, and read freshet.changes from the
  last such position up to this one. 30 times. Then read each range again.
Expected: each range has its row both times. Got: many are empty the first time, so a client that pages through the log loses those changes for good.
Cause: `upto` was cut down to the capture log's head, which trails the primary, and min_frontier was not looked at.
Control: CONTROL=1 reads the table first, which waits.
"""

import os
import time

from harness import Cluster, Postgres, follow, verdict, wal_position

pg = Postgres()
up = pg.connect()
up.execute("CREATE TABLE t (id int PRIMARY KEY); CREATE PUBLICATION p FOR TABLE t")
db = Cluster("--sources", "", "--workers", "1", memory_mb=4000).connect()
follow(db, "s", pg)
db.execute("TABLE s.t")


def position():
    return int(wal_position(up))


def count(after, upto):
    return db.execute("SELECT count(*) FROM freshet.changes('s', %s, %s)", [after, upto]).fetchone()[0]


ranges, first, after = [], [], position()
for i in range(30):
    up.execute("INSERT INTO t VALUES (%s)", [i])
    upto = position()
    db.execute(f"SET freshet.min_frontier = 's:{upto}'")
    if os.environ.get("CONTROL"):
        db.execute("TABLE s.t")
    first.append(count(after, upto))
    ranges.append((after, upto))
    after = upto
    time.sleep(0.1)
db.execute("TABLE s.t")
second = [count(*each) for each in ranges]
verdict(
    first == second == [1] * 30,
    f"30 commits: paging gave {sum(first)} of them, and the same ranges later gave {sum(second)}",
)
