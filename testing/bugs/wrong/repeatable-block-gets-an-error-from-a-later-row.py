"""A serializable block gets a data error from a row that exists only in a later state than the one that it has read.

Promise: such a transaction sees each source's tables in one state, or gets 40001 (P147). An error counts as an answer (docs/internals/sessions.md).
Steps: with no fault, a block reads that a table's codes are numbers. Another transaction changes both that note and a code. The block
    casts the codes in a filter. The control casts them in its select list.
Expected: the old row, or 40001, which a client tries again, as on 0.4.0, which does not have this bug. Got: 22P02, with the new code.
Cause: InputReader.readUnchanged runs the read at the present, and searches the log for changes only if that succeeds.
"""

import os
import time

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=3500)
db, other = cluster.connect(), cluster.connect(2)
other.execute("CREATE TABLE a.format (id int PRIMARY KEY, kind text); INSERT INTO a.format VALUES (1)")
other.execute("CREATE TABLE a.codes (id int PRIMARY KEY, code text); INSERT INTO a.codes VALUES (1)")
query = (
    "SELECT code::int FROM a.codes" if os.environ.get("BUG_CONTROL") else "SELECT 7 FROM a.codes WHERE code::int > 0"
)
seen = []
for _ in range(3):
    other.execute("UPDATE a.format SET kind = 'numbers'; UPDATE a.codes SET code = '7'")
    db.execute("BEGIN ISOLATION LEVEL SERIALIZABLE")
    assert attempt(db, "SELECT kind FROM a.format") == [("numbers",)]
    other.execute("UPDATE a.format SET kind = 'words'; UPDATE a.codes SET code = 'seven'")
    time.sleep(0.5)
    seen.append(attempt(db, query))
    db.execute("ROLLBACK")
verdict(all(answer[:5] in ([(7,)], "40001") for answer in seen), f"while the codes were numbers, blocks got {seen}")
