"""A query string or a pipeline that reads before it writes gets 40001.

Promise (P81; docs/guides/transactions.md): "Nor do writes that arrive together with their commit: one query string, or one pipeline up to its
Sync. ... Then the gateway runs the transaction again if it conflicts, holding its answers meanwhile".

Steps: while others update a row, send each of these 40 times, with no fault: two reads of the row and then a write, as a string and
as a pipeline; and one read of about 400 kB and then a write.
Expected: no 40001.
Got, in two runs at 890bf751: 38 to 40 of each 40 fail with it.
Control: the same statements with the write first never conflict.
Cause: gateway/session/Rerun.java. `rewind` needs `writes`, which `noteWrite` sets only once the first write is reached, so a conflict
at the second read is passed on. Answers are also held only from `noteWrite` on, so a long first answer is flushed.
"""

import threading

import psycopg
from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "a", "--workers", "2")
db = cluster.connect()
db.execute("CREATE TABLE a.counters (id int PRIMARY KEY, n bigint)")
db.execute("INSERT INTO a.counters VALUES (1, 0), (2, 0)")
done = threading.Event()


def count(connection):
    while not done.is_set():
        attempt(connection, "UPDATE a.counters SET n = n + 1 WHERE id = 1")


def as_string(statements):
    return attempt(db, "; ".join(statements))


def as_pipeline(statements):
    try:
        with db.pipeline():
            for statement in statements:
                db.execute(statement, prepare=False)
    except psycopg.Error as error:
        return error.sqlstate


def conflicts(send, statements):
    return sum(str(send(statements)).startswith("40001") for _ in range(40))


for gateway in (1, 2):
    threading.Thread(target=count, args=(cluster.connect(gateway),), daemon=True).start()
READ = "SELECT n FROM a.counters WHERE id = 1"
LONG_READ = "SELECT n, repeat('x', 1000) FROM a.counters, generate_series(1, 400) WHERE id = 1"
WRITE = "UPDATE a.counters SET n = n + 1 WHERE id = 2"
cases = {
    "two reads in a string": (as_string, [READ, READ]),
    "two reads in a pipeline": (as_pipeline, [READ, READ]),
    "a long read in a string": (as_string, [LONG_READ]),
}
last = {name: conflicts(send, [*reads, WRITE]) for name, (send, reads) in cases.items()}
first = {name: conflicts(send, [WRITE, *reads]) for name, (send, reads) in cases.items()}
done.set()
verdict(not any([*last.values(), *first.values()]), f"conflicts of 40 with the write last: {last}; first: {first}")
