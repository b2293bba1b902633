"""After a COPY, a block's conflict comes as 23505 from a statement that broke no key, even if the COPY was rolled back.

Promise (P19, P21, P72): a conflict is 40001, and savepoints work as in PostgreSQL.
Steps: a block copies key 1 in, and rolls that back to a savepoint. Another client inserts key 1. The block inserts key 2.
  Then a block copies key 3 in, another client inserts it, and the block runs a SELECT.
Expected: success, as in PostgreSQL, or 40001, which a client retries.
Got: 23505 for the INSERT of a free key, and for the SELECT. A client that takes that for "already stored" drops its row.
Cause: source/execute/Job.advance passes on a load's own error, also for a step that was answered earlier or undone.
Control: CONTROL=1 uses INSERT for COPY, and is OK (40001).
"""

import os

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=4000)
block, other = cluster.connect(), cluster.connect()
other.execute("CREATE TABLE a.t (id int PRIMARY KEY)")


def load(key):
    if os.environ.get("CONTROL"):
        block.execute(f"INSERT INTO a.t VALUES ({key})")
    else:
        with block.cursor().copy("COPY a.t FROM STDIN") as copy:
            copy.write_row([key])


block.execute("BEGIN; SAVEPOINT p")
load(1)
block.execute("ROLLBACK TO p")
other.execute("INSERT INTO a.t VALUES (1)")
inserted = attempt(block, "INSERT INTO a.t VALUES (2)")
block.execute("ROLLBACK; BEGIN")
load(3)
other.execute("INSERT INTO a.t VALUES (3)")
selected = attempt(block, "SELECT id FROM a.t WHERE id = 1")
verdict(
    all(isinstance(answer, list) or answer.startswith("40001") for answer in (inserted, selected)),
    f"the INSERT of a free key gave {inserted!r}, and the SELECT {selected!r}",
)
