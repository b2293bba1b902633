"""`freshet.changes` shows one transaction as two commits, and the state after the first never existed.

Promise: P19, "Writes are atomic"; P5, a source numbers its commits; P6 and P154, `freshet.changes` gives exactly the changes up to a position.
Steps: with no fault, one transaction makes a table and moves 40 of 100 into it from an older table. The control makes the table beforehand.
Expected: both changes have one position, so the total is 100 at every position.
Got: two positions. A consumer that applies the log position by position, or reads it in ranges, has a total of 140.
Cause: Committer.commit logs the new table's rows at once, and the older table's held rows get a later position in Committer.land.
"""

import os

from harness import Cluster, verdict

cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=4000)
db = cluster.connect()
db.execute("CREATE TABLE a.account (id int PRIMARY KEY, n int); INSERT INTO a.account VALUES (1, 100)")
steps = [
    "BEGIN",
    "CREATE TABLE a.saved (id int PRIMARY KEY, n int)",
    "INSERT INTO a.saved VALUES (1, 40)",
    "UPDATE a.account SET n = n - 40",
    "COMMIT",
]
if os.environ.get("BUG_CONTROL"):
    steps.insert(0, steps.pop(1))
for step in steps:
    db.execute(step)

totals, total = {}, 0
for position, old, new in db.execute("SELECT position, old_row, new_row FROM freshet.changes('a', 0, 100)"):
    total += int(new["n"]) - (int(old["n"]) if old else 0)
    totals[position] = total
verdict(set(totals.values()) == {100}, f"the total at each position: {totals}")
