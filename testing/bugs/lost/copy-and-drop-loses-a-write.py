"""A transaction that copies a table into a new one and drops it loses a write that was acknowledged during its COMMIT.

Promise (docs/guides/transactions.md): writes are serializable, and "DDL commits or rolls back with its transaction".

Steps: BEGIN; CREATE TABLE a.new; INSERT INTO a.new SELECT * FROM a.old; DROP TABLE a.old. While its COMMIT is under way, another
client inserts into a.old. The controller is paused for half a second only to make that order certain: with no pause and a write every
30 ms, about one in six such transactions loses a row.
Expected: the insert fails, as in PostgreSQL; or the COMMIT gets 40001; or a.new has the row.
Got: both succeed, and the row is nowhere. The source checks the reads at its own commit, and the drop commits later.
"""

import threading
import time

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "a", "--workers", "2")
db, other = cluster.connect(1), cluster.connect(2)
db.execute("CREATE TABLE a.old (id int PRIMARY KEY)")
other.execute("INSERT INTO a.old VALUES (1)")
controllers = cluster.nodes(role="controller")
db.execute("BEGIN ISOLATION LEVEL SERIALIZABLE")
outcomes = [
    attempt(db, statement)
    for statement in (
        "CREATE TABLE a.new (id int PRIMARY KEY)",
        "INSERT INTO a.new SELECT * FROM a.old",
        "DROP TABLE a.old",
    )
]

for node in controllers:
    cluster.pause(node)
threads = [
    threading.Thread(target=lambda: outcomes.append(attempt(db, "COMMIT"))),
    threading.Thread(target=lambda: outcomes.append(attempt(other, "INSERT INTO a.old VALUES (2)"))),
]
for thread in threads:
    thread.start()
    time.sleep(0.25)
for node in controllers:
    cluster.resume(node)
for thread in threads:
    thread.join()
errors = [outcome for outcome in outcomes if outcome != []]
rows = attempt(db, "SELECT * FROM a.new ORDER BY id")
verdict(
    bool(errors) or rows == [(1,), (2,)], f"errors: {errors or 'none'}; rows 1 and 2 were written, and a.new has {rows}"
)
