"""A read whose key is costly to compute stops its source's other writers.

Promise: P41, P45.
Steps: look a row up by a key that a slow pattern computes from a parameter, while another client writes.
Expected: both succeed, under one primary.
Cause: the key's value was computed on the primary's loop.
"""

from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=3500)
db, other = cluster.connect(options="-c statement_timeout=8s"), cluster.connect(2)
db.execute("CREATE TABLE a.t (id int PRIMARY KEY, n int); INSERT INTO a.t VALUES (0, 0), (2, 0)")


def elections():
    return sum(log.read_text().count("Elected leader") for log in cluster.dir.glob("logs/a-*.log"))


before, errors = elections(), []
with ThreadPoolExecutor() as pool:
    read = pool.submit(attempt, db, "SELECT id FROM a.t WHERE id = (%s ~ '(a{1,40}){1,3}7$')::int", ["a" * 4_000_000])
    while not read.done():
        errors += filter(None, [attempt(other, "UPDATE a.t SET n = n + 1 WHERE id = 2")])
held = elections() - before
verdict(
    not errors and not held, f"{held} elections, the writer's errors {set(errors)}, and the read gave {read.result()}"
)
