"""One MySQL value of 10 to 16 MB that grows when it is converted makes capture nodes die of memory, at each update of its row.

Promise: "No client or data makes a node die of memory." "A value that makes its row bigger than 16 MB" fails "only what reads that column".
Steps: insert one row, update another of its columns three times, and read that column. The value is 16 MB of latin1's euro sign, which is
  48 MB of UTF-8, or a JSON string of 10 MB of control characters, which is 60 MB of text. The control is a blob of 15 MB.
Expected: the other column is read, the big one gives 54000, and no node ends.
Got: capture nodes with heaps of 837 MB ended with OutOfMemoryError, all three of them, which takes every followed source's quorum.
  With 10 MB of latin1 they sometimes lived. Then the big value was kept, and the error 54000 was given for the int column behind it.
Cause (the stacks were seen, in Codec.encode under FeedSession.sendEntries and in Zstd.compress): RowEncoder.row compares MySQL's length of
  a value with Edits.MOST_ROW_BYTES before Cell converts it. So a row of up to six times that limit enters the log.
"""

import time

from harness import Cluster, attempt, until, verdict
from mysqls import Mysql

VALUES = {
    "control": ("longblob", "repeat('a', 15000000)"),
    "latin": ("longtext CHARACTER SET latin1", "repeat(_latin1 X'80', 16000000)"),
    "document": ("json", "json_array(repeat(char(1 USING utf8mb4), 10000000))"),
}

server = Mysql()
server.rows(*(f"CREATE TABLE {name} (id int PRIMARY KEY, big {kind}, n int)" for name, (kind, _) in VALUES.items()))
cluster = Cluster("--sources", "")
db = cluster.connect(options="-c statement_timeout=15s", prepare_threshold=None)
db.execute(f"CREATE SOURCE m FROM MYSQL (primary '{server.url}')")
assert until(lambda: attempt(db, "TABLE m.control") == [], 60)


def write(name):
    """Gives the last read of the other column."""
    server.rows(f"INSERT INTO {name} VALUES (1, {VALUES[name][1]}, 0)")
    for _ in range(3):
        time.sleep(2)
        server.rows(f"UPDATE {name} SET n = n + 1")
    until(lambda: not str(attempt(db, f"SELECT n FROM m.{name}")).startswith("57"), 30)
    return attempt(db, f"SELECT n FROM m.{name}")


def dead():
    return cluster.logs_with("OutOfMemoryError")


assert write("control") == [(3,)] and not dead(), f"the control: {dead()}"
reads = {name: write(name) for name in ("latin", "document") if not dead()}
verdict(
    not dead() and all(read == [(3,)] for read in reads.values()), f"out of memory: {dead()}; the other column: {reads}"
)
