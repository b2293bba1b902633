"""A plain SELECT, never prepared, fails with "cached plan must not change result type" just after MySQL has given an enum one more label.

Promise: after ALTER TABLE "a read that needs a later frontier waits". A SELECT from the source's tables "takes a fresh moment".
Steps: five times, add a label to an enum, and at once send SELECT id ... WHERE state = 'idle'. Its result is an int before and after.
  The control adds a column instead.
Expected: the row.
Got: 0A000 every time, which no client retries. The same statement works a moment later.
Cause: not traced. The statement is planned before the gateway has heard of the DDL, and seems to be refused, and not planned again,
  when it finds that the type of a column that it only filters by has changed.
"""

import time

from harness import Cluster, attempt, until, verdict
from mysqls import Mysql

QUERY = "SELECT id FROM m.trucks WHERE state = 'idle'"

server = Mysql()
server.rows("CREATE TABLE trucks (id int PRIMARY KEY, state enum('idle'))", "INSERT INTO trucks VALUES (1, 'idle')")
db = Cluster("--sources", "").connect(options="-c statement_timeout=60s", prepare_threshold=None)
db.execute(f"CREATE SOURCE m FROM MYSQL (primary '{server.url}')")


def failures(clause):
    answers = []
    for number in range(5):
        assert until(lambda: attempt(db, QUERY) == [(1,)], 60)
        time.sleep(0.5)
        server.rows("ALTER TABLE trucks " + clause(number))
        answers.append(attempt(db, QUERY))
    return [answer for answer in answers if answer != [(1,)]]


control = failures(lambda number: f"ADD c{number} int")
assert not control, f"the control: {control}"
failed = failures(
    lambda number: "MODIFY state enum('idle'" + "".join(f", 's{each}'" for each in range(number + 1)) + ")"
)
verdict(not failed, f"{len(failed)} of 5 reads failed: {set(failed)}")
