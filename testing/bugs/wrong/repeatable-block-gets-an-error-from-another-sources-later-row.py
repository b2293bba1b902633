"""A serializable block gets an error from a row of another source, which was written after its earlier answer had changed.

Promise: such a transaction's reads all fit one state, or it gets 40001 (P147, P148, docs/guides/transactions.md).
Steps: with no fault, a block reads a flag in a, which says that b's rates are usable. Another session clears the flag, and only then
    sets a rate to 0. The block divides by the rate in a condition. In the control it divides in the select list.
Expected: the old row, or 40001. Got: 22012, which no client retries. It was not tried on 0.4.0.
Cause: the first read of a source goes to its primary, which runs the condition. InputReader.open checks that the answers fit one state
    only if the read succeeds, and readUnchanged turns an error into the conflict only at a source that was read before.
"""

import os

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "a,b", "--workers", "1", memory_mb=4000)
db, other = cluster.connect(), cluster.connect(2)
other.execute("CREATE TABLE a.flag (id int PRIMARY KEY, usable bool); INSERT INTO a.flag VALUES (1, true)")
other.execute("CREATE TABLE b.rates (id int PRIMARY KEY, rate int); INSERT INTO b.rates VALUES (1, 10)")
control = os.environ.get("BUG_CONTROL")
query = "SELECT 10 / rate FROM b.rates" if control else "SELECT id FROM b.rates WHERE 10 / rate > 0"
seen = []
for _ in range(3):
    other.execute("UPDATE b.rates SET rate = 10")
    other.execute("UPDATE a.flag SET usable = true")
    db.execute("BEGIN ISOLATION LEVEL SERIALIZABLE")
    assert attempt(db, "SELECT usable FROM a.flag") == [(True,)]
    other.execute("UPDATE a.flag SET usable = false")
    other.execute("UPDATE b.rates SET rate = 0")
    seen.append(attempt(db, query)[:5])
    db.execute("ROLLBACK")
verdict(all(answer in ([(1,)], "40001") for answer in seen), f"while the rates were usable, blocks read {seen}")
