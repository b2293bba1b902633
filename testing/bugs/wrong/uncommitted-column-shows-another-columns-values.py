"""A transaction that has added a column reads, under its name, the values of a column that somebody else has added meanwhile.

Promise: P161, "ADD COLUMN gives existing rows the default"; P140, a fault never costs a right answer; promise 6.
Steps: through gateway 2, BEGIN and ADD COLUMN discount DEFAULT 0. That gateway is paused. Through gateway 1, ADD COLUMN weight, and set it
  in one row. The first transaction sends a SELECT of its discount, and its gateway goes on. It races with the news of the change, so there
  are several rounds, with one type and with two. In the control the gateway is not paused.
Expected: each discount is 0, or the SELECT gives 40001.
Got: the row's discount is its weight. If the types differ, the answer is a number that nobody stored, XX000, or a broken message.
Cause (read): both columns have the same place in the row. `TableWork.isShared` keeps such a read off the indexes, but its scan still decodes
  the stored rows by the uncommitted definition. `UsedColumns.refusalUnder` looks only for dropped columns and changed defaults.
"""

import threading
import time

from harness import Cluster, attempt, verdict

ROUNDS = 10
cluster = Cluster("--sources", "a", "--workers", "2", memory_mb=2500)
(gateway,) = cluster.nodes(name="gateway-2")
db = cluster.connect(1)


def is_wrong(table, mine, theirs, pauses):
    db.execute(f"CREATE TABLE {table} (id int PRIMARY KEY)")
    db.execute(f"INSERT INTO {table} VALUES (1), (2)")
    migration = cluster.connect(2)
    migration.execute("BEGIN")
    migration.execute(f"ALTER TABLE {table} ADD COLUMN discount {mine} DEFAULT 0")
    if pauses:
        cluster.pause(gateway)
    db.execute(f"ALTER TABLE {table} ADD COLUMN weight {theirs}")
    db.execute(f"UPDATE {table} SET weight = '77' WHERE id = 1")
    if pauses:
        threading.Timer(0.1, cluster.resume, [gateway]).start()
    else:
        time.sleep(0.3)
    answer = attempt(migration, f"SELECT discount::text FROM {table}")
    migration.close()
    print(table, str(answer)[:120], flush=True)
    return answer != [("0",), ("0",)] and not str(answer).startswith("40001")


assert not any(is_wrong(f"a.control{n}", "int", "int", False) for n in range(ROUNDS)), "the control failed"
alike = sum(is_wrong(f"a.alike{n}", "int", "int", True) for n in range(ROUNDS))
unlike = sum(is_wrong(f"a.unlike{n}", "numeric", "text", True) for n in range(ROUNDS))
verdict(not alike and not unlike, f"of {ROUNDS} reads, {alike} were wrong with one type, and {unlike} with two")
