"""A serializable block still gets an error from a later row of another source, if the error's class is not 22.

Promise: such a transaction's reads all fit one state, or it gets 40001 (P147, docs/guides/transactions.md).
Steps: with no fault, a block reads a flag in a, which says that b's settings are usable. Another session clears the flag, and only then
    spoils the settings. The block uses them in a condition. In the control it uses them in the select list.
Expected: the old row, or 40001. Got: 0A000 and 54000, which no client retries. It was not tried on 0.4.0.
Cause: InputReader.requireOneStateOfError checks only what Futures.isDataError takes, but a row's value can cause other errors too.
"""

import os

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "a,b", "--workers", "1", memory_mb=4000)
db, other = cluster.connect(), cluster.connect(2)
other.execute("CREATE TABLE a.flag (id int PRIMARY KEY, usable bool); INSERT INTO a.flag VALUES (1, true)")
other.execute("CREATE TABLE b.settings (id int PRIMARY KEY, unit text, width int); INSERT INTO b.settings VALUES (1)")
query = "SELECT {} FROM b.settings" if os.environ.get("BUG_CONTROL") else "SELECT true FROM b.settings WHERE {}"
seen = []
for use in "date_trunc(unit, timestamp '2020-01-01') IS NOT NULL", "repeat('x', width) <> ''":
    other.execute("UPDATE b.settings SET unit = 'day', width = 1")
    other.execute("UPDATE a.flag SET usable = true")
    db.execute("BEGIN ISOLATION LEVEL SERIALIZABLE")
    assert attempt(db, "SELECT usable FROM a.flag") == [(True,)]
    other.execute("UPDATE a.flag SET usable = false")
    other.execute("UPDATE b.settings SET unit = 'timezone', width = 2000000000")
    seen.append(attempt(db, query.format(use))[:5])
    db.execute("ROLLBACK")
verdict(all(answer in ([(True,)], "40001") for answer in seen), f"while the settings were usable, blocks read {seen}")
