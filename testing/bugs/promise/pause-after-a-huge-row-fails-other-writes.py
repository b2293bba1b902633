"""After one huge row, a paused primary makes the small writes of other tables fail.

Promise: docs/operations/faults.md: after a huge row a silent leader is waited for longer, which may cost only time.
Steps: eight clients update small rows of a.t. Another updates a row of 16 MB in a.huge. The primary is then paused for 4 s.
Expected: the small writes wait and go on to the next primary, as they do without the huge row.
Got: each fails with 57P03, "contact with the primary was lost during the commit". No commit is lost or doubled.
Cause: Burden.MOST was 2 s. With the failure timeout and the election, that outlasted a writer's lease of 1.81 s,
so LeaderWriter.revokeLapsed took back every commit in flight.
Repeated: 3 of 3 pauses at d8c77d7c, and 3 of 4 in an earlier form. Control: each round is also run with a row of 10 bytes, with no error in 3 of 3.
"""

import threading
import time

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "a", "--workers", "1")
db = cluster.connect()
db.execute("CREATE TABLE a.t (id integer PRIMARY KEY, v bigint)")
db.execute("INSERT INTO a.t SELECT g, 0 FROM generate_series(0, 7) g")
db.execute("CREATE TABLE a.huge (id integer PRIMARY KEY, n integer, body text)")
db.execute("INSERT INTO a.huge VALUES (0, 0, repeat('x', 10)), (1, 0, repeat('x', 16000000))")
answers = []


def write(row):
    own = cluster.connect(1 + row % 2)
    while not own.closed:
        start = time.monotonic()
        answer = attempt(own, f"UPDATE a.t SET v = v + 1 WHERE id = {row}")
        answers.append((time.monotonic() - start, answer))
        time.sleep(0.005)


def errors_after(row):
    time.sleep(6)
    primary = cluster.nodes(role="source", leader=True)[0]
    update = attempt(db, f"UPDATE a.huge SET n = n + 1 WHERE id = {row}")
    first = len(answers)
    cluster.pause(primary)
    time.sleep(4)
    seen = answers[first:]
    cluster.resume(primary)
    errors = [answer[:5] for _, answer in seen if answer]
    print("huge" if row else "small", update, f"longest wait {max(wait for wait, _ in seen):.2f} s", errors)
    return errors


for row in range(8):
    threading.Thread(target=write, args=(row,), daemon=True).start()
rounds = [(errors_after(0), errors_after(1)) for _ in range(3)]
if any(control for control, _ in rounds):
    raise RuntimeError("the control had errors")
failed = sum(bool(errors) for _, errors in rounds)
verdict(not failed, f"small writes failed in {failed} of 3 pauses after a huge row, and in none without")
