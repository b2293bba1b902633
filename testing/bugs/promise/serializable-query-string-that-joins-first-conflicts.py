"""A repeatable query string or pipeline that joins a busy row, reads it alone and then writes gives 40001 every time.

Promise (P81; docs/guides/transactions.md): "A single statement never conflicts. Nor do writes that arrive together with their commit."
Steps: two clients keep updating one row of a.t. Another sends, in one piece: BEGIN ISOLATION LEVEL REPEATABLE READ, a read of that row
  joined to b.t, a read of it alone, a write to a, COMMIT.
Expected: each commits, as each did before eecbeb35.
Got: 40001, after the gateway's 20 tries. No fault is needed.
Cause: MixedReads.check now fails the second read, before any write has set Transaction.aim. So each rerun reads the join at the
  replicas again, and insisting, which starts with the first request to the primary, comes after the moment.
Control: CONTROL=1 leaves out the read alone, and is OK. So is the script itself with LAUNCHER set to a build before eecbeb35.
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
for table in "a.t", "b.t", "a.out", "b.out":
    db.execute(f"CREATE TABLE {table} (id int PRIMARY KEY, v int); INSERT INTO {table} VALUES (1, 0)")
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
    for target in "a", "b":
        for _ in range(5):
            statements = [
                "BEGIN ISOLATION LEVEL REPEATABLE READ",
                "SELECT x.v FROM a.t x JOIN b.t y USING (id) WHERE id = 1",
                *([] if os.environ.get("CONTROL") else ["SELECT v FROM a.t WHERE id = 1"]),
                f"UPDATE {target}.out SET v = v + 1 WHERE id = 1",
                "COMMIT",
            ]
            outcomes[send.__name__, f"writes {target}", send(statements)] += 1
            attempt(db, "ROLLBACK")
stop.set()
for writer in writers:
    writer.join()
verdict(all(key[2] == "committed" for key in outcomes), dict(outcomes))
