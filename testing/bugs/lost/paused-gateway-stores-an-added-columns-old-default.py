"""A gateway that was paused during a migration stores new rows with the value that was meant only for the old ones.

Promise: P161, "Changing a default changes no stored row, and no later write takes the old one"; P140, a fault never costs a right answer.
Steps: gateway 2 is paused. Through gateway 1, the usual way to tell old rows from new ones: ADD COLUMN paid bool NOT NULL DEFAULT true, and
  then ALTER COLUMN paid SET DEFAULT false, in one transaction or in two. Once that is answered, an INSERT without the column is sent to
  gateway 2, which then goes on. It races with the news of the change, so there are several rounds. In the control, gateway 2 has heard
  of the column before its pause, and misses only the SET DEFAULT.
Expected: the new row has paid = false, or the INSERT is refused.
Got: the INSERT is acknowledged, and its row has paid = true for good, in the table and in its views.
Cause (read): the old plan stores a short row, which `Padding` completes with the backfill. `TableDef.defaultsChangedSince` compares only
  the columns that both definitions have. So `UsedColumns.refusalUnder` lets the plan pass, and for one transaction
  `AlteredTables.voidsPlans` raises no fence at all.
"""

import threading
import time

from harness import Cluster, attempt, verdict

ROUNDS = 5
cluster = Cluster("--sources", "a", "--workers", "2", memory_mb=2500)
(gateway,) = cluster.nodes(name="gateway-2")
db, other = cluster.connect(1), cluster.connect(2)


def takes_old_default(table, how):
    add = f"ALTER TABLE {table} ADD COLUMN paid bool NOT NULL DEFAULT true"
    change = f"ALTER TABLE {table} ALTER COLUMN paid SET DEFAULT false"
    db.execute(f"CREATE TABLE {table} (id int PRIMARY KEY)")
    if how == "control":
        db.execute(add)
    other.execute(f"INSERT INTO {table} (id) VALUES (1)")
    cluster.pause(gateway)
    for sql in {"control": [change], "one": [f"{add}; {change}"], "two": [add, change]}[how]:
        db.execute(sql)
    answers = []
    insert = threading.Thread(target=lambda: answers.append(attempt(other, f"INSERT INTO {table} (id) VALUES (2)")))
    insert.start()
    time.sleep(0.1)
    cluster.resume(gateway)
    insert.join()
    rows = db.execute(f"SELECT paid FROM {table} WHERE id = 2").fetchall()
    print(table, answers, rows, flush=True)
    time.sleep(1)
    return rows == [(True,)]


wrong = {how: sum(takes_old_default(f"a.{how}{n}", how) for n in range(ROUNDS)) for how in ("control", "one", "two")}
assert not wrong["control"], "the control failed"
verdict(
    not any(wrong.values()),
    f"of {ROUNDS} later rows, {wrong['one']} took the old default after one transaction, and {wrong['two']} after two",
)
