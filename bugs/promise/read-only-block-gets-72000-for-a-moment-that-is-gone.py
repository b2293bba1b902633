"""A read-only block gets 72000 for a table whose replicas no longer keep its moment.

Promise: P24, BEGIN READ ONLY keeps to one moment, or gives 40001.
Steps: source.retention_seconds is 1 here. Read a table in such a block, again and again, while another client updates it.
Expected: the same rows, and in the end 40001. Got: 72000.
Cause: a position that is no longer kept had one error, that of freshet.changes.
"""

from harness import Cluster, attempt, until, verdict

settings = "--set", "source.retention_seconds=1", "--set", "source.replica_checkpoint_bytes=1MB"
cluster = Cluster("--sources", "a", "--workers", "1", *settings, memory_mb=3500)
db, block = cluster.connect(), cluster.connect()
db.execute(
    "CREATE TABLE a.t (id int PRIMARY KEY, n int, body text); INSERT INTO a.t VALUES (1, 0, repeat('x', 500000))"
)
assert until(lambda: attempt(block, "ROLLBACK; BEGIN READ ONLY; SELECT n FROM a.t") == [], 30)


def other_answer():
    db.execute("UPDATE a.t SET n = n + 1, body = repeat(md5(n::text), 15000)")
    answer = attempt(block, "SELECT n FROM a.t")
    return answer != [(0,)] and str(answer)


answer = until(other_answer, 60)
assert answer, "the moment was kept throughout"
verdict(answer.startswith("40001"), f"the block got {answer}")
