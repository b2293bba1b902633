"""After an error inside a savepoint, ParameterStatus keeps a value that was set since, and a timeout that was set there still runs.

Promise: P21, "savepoints work as in PostgreSQL".
Steps: BEGIN, SET, SAVEPOINT, SET again, and divide by zero. Look at what the driver has been told after each statement.
Then set idle_in_transaction_session_timeout inside a savepoint, fail, wait, and roll back to the savepoint.
Expected: the error brings back the savepoint's values, and the session lives.
Got: the later values stay until ROLLBACK TO, and the timeout ends the session.
Cause: Transactions.abort only marks a block that has a savepoint as failed.
Control: CONTROL=1 leaves the errors out. It passes.
"""

import os
import time

from harness import Cluster, Postgres, attempt, verdict

ERROR = "SELECT 1" if os.environ.get("CONTROL") else "SELECT 1 / 0"
STEPS = [
    "SET application_name = 'session'; SET TimeZone = 'UTC'",
    "BEGIN",
    "SET application_name = 'block'",
    "SAVEPOINT a",
    "SET application_name = 'a'; SET LOCAL TimeZone = 'Asia/Tokyo'",
    "SAVEPOINT b",
    "SET application_name = 'b'",
    ERROR,
    "ROLLBACK TO b",
    "RELEASE b",
    ERROR,
    "ROLLBACK TO a",
    "COMMIT",
    "BEGIN; SAVEPOINT a",
    f"SET idle_in_transaction_session_timeout = 1000; {ERROR}",
    "wait",
    "ROLLBACK TO a",
]


def answers(db):
    for sql in STEPS:
        if sql == "wait":
            time.sleep(2)
        else:
            failed = isinstance(attempt(db, sql), str)
            yield (
                sql,
                failed,
                db.closed or [db.info.parameter_status(name) for name in ("application_name", "TimeZone")],
            )


postgres = Postgres()
cluster = Cluster("--sources", "a", "--workers", "2", memory_mb=4000)
both = zip(list(answers(cluster.connect())), list(answers(postgres.connect())), strict=True)
differing = [pair for pair in both if pair[0] != pair[1]]
for got, expected in differing:
    print(got, "should be", expected)
verdict(not differing, f"{len(differing)} steps differ from PostgreSQL's")
