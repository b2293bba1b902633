"""A serializable block sees a row from before a migration beside a table or column from after it.

Promise: such a transaction sees each source's tables in one state, or gets 40001 (P147, P148).
Steps: with no fault, a block reads the schema's version. Another session raises that, and only then makes a table again, or one of
    its columns. The block reads that table, and commits. In the control the other session changes the table's rows instead.
Expected: the old rows, or 40001, as on 0.4.0, which does not have this bug. Got: version 1 with no rows, or with the new column's values.
Cause: InputReader.readUnchanged gives the earlier answers up, and asks only the log whether these rows have changed since the block's
    start. DDL leaves no rows there, and ReadNames knows only the tables that the block has read before.
"""

import os
import time

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=3500)
db, other = cluster.connect(), cluster.connect(2)
other.execute("CREATE TABLE a.version (id int PRIMARY KEY, n int); INSERT INTO a.version VALUES (1, 1)")
CREATE = "DROP TABLE IF EXISTS a.rates; CREATE TABLE a.rates (id int PRIMARY KEY, rate int)"
migrations = [CREATE, "ALTER TABLE a.rates DROP rate; ALTER TABLE a.rates ADD rate int DEFAULT 77"]
if os.environ.get("BUG_CONTROL"):
    migrations = ["TRUNCATE a.rates", "UPDATE a.rates SET rate = 77"]
seen = []
for migration in migrations * 2:
    other.execute(CREATE)
    other.execute("INSERT INTO a.rates VALUES (1, 10); UPDATE a.version SET n = 1")
    db.execute("BEGIN ISOLATION LEVEL SERIALIZABLE")
    assert attempt(db, "SELECT n FROM a.version") == [(1,)]
    other.execute("UPDATE a.version SET n = 2")
    other.execute(migration)
    time.sleep(0.5)
    answer = attempt(db, "SELECT rate FROM a.rates")
    seen.append(answer[:5])
    db.execute("COMMIT")
verdict(all(answer in ([(10,)], "40001") for answer in seen), f"at version 1 the rate was 10, and blocks read {seen}")
