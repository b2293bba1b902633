"""Updates of a row of 14 MB make a small source elect new primaries.

Promise: P45 of testing/checker/PROMISES.md, and the size of a row in docs/reference/limits.md.
Steps: on a plan of 4,000 MB, update one column of such a row 30 times.
Expected: each succeeds, under one primary. Got, on a busy machine: 2 to 6 errors, and 11 to 23 elections.
"""

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "a,b,c", memory_mb=4000)
db = cluster.connect()
db.execute("CREATE TABLE c.huge (id integer PRIMARY KEY, n integer, body text)")
db.execute("CREATE MATERIALIZED VIEW huge AS SELECT n, length(body) FROM c.huge")


def elections():
    return sum(log.read_text().count("Elected leader") for log in cluster.dir.glob("logs/c-*.log"))


before = elections()
db.execute("INSERT INTO c.huge VALUES (1, 0, repeat('x', 14000000))")
errors = [answer for _ in range(30) if isinstance(answer := attempt(db, "UPDATE c.huge SET n = n + 1"), str)]
verdict(not errors and elections() == before, f"{elections() - before} elections, and the errors {errors}")
