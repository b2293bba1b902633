"""A pipeline of writes and COMMIT conflicts if its BEGIN came earlier by the extended protocol, and never if it came as a Query.

Promise: P81, and docs/guides/transactions.md: writes that arrive together with their commit never conflict. "The BEGIN may have come earlier."
Steps: a rival keeps updating one row. A client sends BEGIN and reads the answer. It then sends an UPDATE of that row, a short query and
  COMMIT as one pipeline, with one Sync. BEGIN is a prepared statement, as psycopg makes it from its sixth use on.
Expected: no 40001. Got: 40001 in 26 and in 22 of 30 rounds, in two runs.
Control (in this script): with BEGIN as a simple Query there is none.
"""

import threading

import psycopg
from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=3000)
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY, n int); INSERT INTO a.t VALUES (1, 0)")
BUMP, ROUNDS = "UPDATE a.t SET n = n + 1 WHERE id = 1", 30


def rival():
    other = cluster.connect(2)
    while not other.closed:
        attempt(other, BUMP)


def conflicts(prepared):
    count = 0
    for _ in range(ROUNDS):
        db.execute("BEGIN", prepare=prepared)
        try:
            with db.pipeline():
                for sql in (BUMP, "SELECT n, pg_sleep(0.02) FROM a.t", "COMMIT"):
                    db.execute(sql, prepare=False)
        except psycopg.errors.SerializationFailure:
            count += 1
            db.execute("ROLLBACK")
    return count


threading.Thread(target=rival, daemon=True).start()
simple, extended = conflicts(False), conflicts(True)
verdict(
    simple + extended == 0,
    f"of {ROUNDS} pipelines, {extended} got 40001 after a prepared BEGIN, and {simple} after a simple one",
)
