"""A repeatable query string or pipeline that reads a view, and then updates a busy row from another source, gives 40001 every time.

Promise (P81; docs/guides/transactions.md): "A single statement never conflicts. Nor do writes that arrive together with their commit."
Steps: two clients keep updating one row of a.t. Another sends, in one piece: BEGIN ISOLATION LEVEL REPEATABLE READ, a read of a view of b,
  an UPDATE of that row FROM b.t, COMMIT.
Expected: each commits.
Got: 40001, after the gateway's 20 tries. No fault is needed. It is older than eecbeb35.
Cause: the read of the view fixes the block's moment. A rerun insists only from its first request to the primary, which comes later, so
  the row has changed since the moment every time (PrimaryAtMoment). Transaction.aim doesn't help, as the first read has no table of a.
Control: CONTROL=1 leaves out the read of the view, and is OK.
"""

import os
import threading
import time
from collections import Counter

import psycopg
from harness import Cluster, attempt, verdict

cluster = Cluster(
    "--sources", "a,b", "--workers", "1", memory_mb=4000, launcher=os.environ.get("LAUNCHER", "./freshet")
)
db = cluster.connect()
for table in "a.t", "b.t":
    db.execute(f"CREATE TABLE {table} (id int PRIMARY KEY, v int); INSERT INTO {table} VALUES (1, 0)")
db.execute("CREATE MATERIALIZED VIEW rates AS SELECT * FROM b.t")
db.execute("SELECT * FROM rates")
stop = threading.Event()


def keep_updating():
    own = cluster.connect()
    while not stop.wait(0.002):
        own.execute("UPDATE a.t SET v = v + 1 WHERE id = 1")


def as_string(statements):
    answer = attempt(db, "; ".join(statements))
    return answer[:5] if isinstance(answer, str) else "committed"


def as_pipeline(statements):
    try:
        with db.pipeline():
            for statement in statements:
                db.execute(statement, prepare=False)
        return "committed"
    except psycopg.Error as error:
        return error.sqlstate


writers = [threading.Thread(target=keep_updating, daemon=True) for _ in range(2)]
for writer in writers:
    writer.start()
time.sleep(2)
outcomes = Counter()
for send in as_string, as_pipeline:
    for _ in range(5):
        statements = [
            "BEGIN ISOLATION LEVEL REPEATABLE READ",
            *([] if os.environ.get("CONTROL") else ["SELECT v FROM rates"]),
            "UPDATE a.t x SET v = x.v + y.v FROM b.t y WHERE x.id = y.id",
            "COMMIT",
        ]
        outcomes[send.__name__, send(statements)] += 1
        attempt(db, "ROLLBACK")
stop.set()
for writer in writers:
    writer.join()
verdict(all(key[1] == "committed" for key in outcomes), dict(outcomes))
