"""One UPDATE ... RETURNING ends two voters whose heap the operator has sized.

Promise: P57, a request past a limit is refused, and the session goes on.
Steps: give the voters -Xmx400m, load 90 MB, and update and return every row.
Expected: 54000. Got: 57P03, after two primaries in turn had run out of memory.
Cause: such a heap has no room beyond its plan, and the shares of the maps, the log and the returned rows added up to all of it.
"""

from harness import Cluster, attempt, verdict

cluster = Cluster(
    "--sources=a", "--workers=1", "--set=java_options.gateway=-Xmx1g", "--set=java_options.source=-Xmx400m"
)
db = cluster.connect(options="-c statement_timeout=60s")
for size in (100_000, 70_000, 130_000, 200_000):
    db.execute("CREATE TABLE a.big (id int PRIMARY KEY, body text)")
    rows = 30_000_000 // size
    for first in range(0, 3 * rows, rows):
        db.execute(f"INSERT INTO a.big SELECT {first} + i, repeat('x', {size}) FROM generate_series(1, {rows}) i")
    db.execute("BEGIN")
    answer = str(attempt(db, "UPDATE a.big SET body = body || 'y' RETURNING body"))[:100]
    ended = cluster.logs_with("OutOfMemory")
    if ended or not answer.startswith("54000"):
        verdict(False, f"rows of {size} bytes gave {answer}, and {ended} ran out of memory")
    db.execute("ROLLBACK; DROP TABLE a.big")
verdict(True, "each update was refused, and no node ran out of memory")
