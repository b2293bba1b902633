"""A query string or pipeline that writes, and joins a source that is away, gives 40001.

Promise (P81): writes that arrive together with their commit never conflict. A lone write waits for the source, and gives 57P03 after 5 s.
Steps: pause the voters of b, for 2 s and then for good. Send two inserts into a, of which one joins a view of b.
Expected: they commit once, and then give 57P03 and commit nothing. Got: 40001 within a second, each time.
Cause: the moment's lack of the source counted as a conflict, and the gateway's 20 tries followed each other at once.
"""

import threading

import psycopg
from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "a,b", "--workers", "1", memory_mb=4000)
db = cluster.connect()
for table in ("a.t", "a.out", "b.t"):
    db.execute(f"CREATE TABLE {table} (id int PRIMARY KEY); INSERT INTO {table} VALUES (0)")
db.execute("CREATE MATERIALIZED VIEW vb AS SELECT * FROM b.t")
db.execute("TABLE vb")
voters = cluster.nodes(role="source", source="b")


def as_string(statements):
    return attempt(db, "; ".join(statements))


def as_pipeline(statements):
    try:
        with db.pipeline():
            for statement in statements:
                db.execute(statement)
        return []
    except psycopg.Error as error:
        return error.sqlstate


def resume():
    for node in voters:
        cluster.resume(node)


answers = []
for away in 2, 60:
    for send in as_string, as_pipeline:
        key = 2 * len(answers) + 1
        db.execute("INSERT INTO b.t SELECT max(id) + 1 FROM b.t")
        for node in voters:
            cluster.pause(node)
        timer = threading.Timer(away, resume)
        timer.start()
        joined = f"INSERT INTO a.out SELECT {key + 1} FROM a.t JOIN vb USING (id)"
        answers.append(send([f"INSERT INTO a.out VALUES ({key})", joined]))
        timer.cancel()
        timer.join()
        resume()
rows = attempt(db, "SELECT id FROM a.out ORDER BY id")
states = [answer[:5] for answer in answers]
verdict(
    states == [[], [], "57P03", "57P03"] and rows == [(key,) for key in range(5)],
    f"they gave {answers}, and left {rows}",
)
