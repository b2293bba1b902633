"""A pipeline or a COPY of over 32 MB gets 40001 if its source's primary changes meanwhile.

Promise: docs/guides/transactions.md: a single statement never conflicts, "nor do writes that arrive together with their commit".
Steps: one pipeline of 100 INSERTs of a megabyte. After 70 the primary is killed, and started again. Then the same with a COPY and a pause.
Expected: both commit, each row once.
Got: 40001. The gateway had forgotten the statements that it needed for the next primary.
"""

import time

import psycopg
from harness import Cluster, attempt, until, verdict

ROWS = 100
BODY = "x" * 1_000_000
cluster = Cluster("--sources", "a", "--workers", "2")
db = cluster.connect(prepare_threshold=None)
db.execute("CREATE TABLE a.t (id int PRIMARY KEY, body text)")


def pipeline(primary):
    with db.pipeline():
        for n in range(ROWS):
            db.execute(f"INSERT INTO a.t VALUES ({n}, '{BODY}')")
            if n == 70:
                cluster.kill(primary)
    cluster.freshet("start", primary["name"])


def copy(primary):
    with db.cursor().copy("COPY a.t FROM STDIN") as rows:
        for n in range(ROWS):
            rows.write(f"{ROWS + n}\t{BODY}\n")
            if n == 70:
                cluster.pause(primary)
                time.sleep(2)
                cluster.resume(primary)


for load in (pipeline, copy):
    assert until(lambda: all(node["ready"] for node in cluster.nodes()), 60)
    try:
        load(cluster.nodes(role="source", leader=True)[0])
    except psycopg.Error as error:
        verdict(False, f"the {load.__name__} got {error.sqlstate} {str(error).splitlines()[0]}")
count = attempt(db, "SELECT count(*) FROM a.t")
verdict(count == [(2 * ROWS,)], f"the table has {count} rows")
