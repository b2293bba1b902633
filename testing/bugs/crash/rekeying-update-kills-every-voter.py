"""An UPDATE that changes the primary key of many rows kills the source's voters, one after another.

Promise 7: no client or data makes a node die of memory. docs/reference/limits.md bounds a transaction's writes only by the disk.

Steps: load 700 MB into a table, and run UPDATE a.big SET id = id + 1000000.
Expected: the rows get their new keys, or the statement is refused.
Got: the primary dies of OutOfMemoryError. The gateway sends the statement to the next primary, which dies too, and so on.
"""

from harness import Cluster, attempt, until, verdict

cluster = Cluster("--sources", "a")
db = cluster.connect()
db.execute("CREATE TABLE a.big (id int PRIMARY KEY, note text)")
for first in range(0, 70_000, 2_000):
    db.execute(
        f"INSERT INTO a.big SELECT i, repeat(md5(i::text), 310) FROM generate_series({first + 1}, {first + 2_000}) i"
    )
assert not cluster.logs_with("OutOfMemoryError"), "a node died during the load"

db.execute("SET statement_timeout = '90s'")
answer = attempt(db, "UPDATE a.big SET id = id + 1000000")
dead = until(lambda: cluster.logs_with("OutOfMemoryError"), 2)
verdict(not dead, f"out of memory: {dead or 'no node'}; the UPDATE got {answer or 'its rows'}")
