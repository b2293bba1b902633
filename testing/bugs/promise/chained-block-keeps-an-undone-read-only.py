"""AND CHAIN keeps a READ ONLY that the rollback or the error has undone, so the next block refuses writes.

Promise: P21, "savepoints work as in PostgreSQL", and P71.
Steps: SET TRANSACTION READ ONLY inside a savepoint, or in a block that then fails. ROLLBACK AND CHAIN, and write.
Expected: PostgreSQL's next block can write. Got: 25006.
Cause (inferred from the answers): the chained block copies the modes as they were before anything was undone.
Control: CONTROL=1 leaves SET TRANSACTION out.
"""

import os

from harness import Cluster, Postgres, attempt, verdict

MODE = "SELECT 1" if os.environ.get("CONTROL") else "SET TRANSACTION READ ONLY"
CASES = [["SAVEPOINT a", MODE], ["SAVEPOINT a", MODE, "SELECT 1 / 0"], [MODE, "SELECT 1 / 0"]]


def answers(db):
    db.execute("CREATE TABLE a.t (id int PRIMARY KEY)")
    for steps in CASES:
        for sql in ["BEGIN", *steps, "ROLLBACK AND CHAIN"]:
            attempt(db, sql)
        yield steps, attempt(db, "INSERT INTO a.t VALUES (1)")
        db.execute("ROLLBACK")


postgres = Postgres().connect()
postgres.execute("CREATE SCHEMA a")
cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=4000)
differing = [pair for pair in zip(answers(cluster.connect()), answers(postgres), strict=True) if pair[0] != pair[1]]
for got, expected in differing:
    print(got, "should be", expected[1])
verdict(not differing, f"{len(differing)} of {len(CASES)} chained blocks differ from PostgreSQL's")
