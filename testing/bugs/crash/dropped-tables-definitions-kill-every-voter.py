"""A source keeps the definition of every table that was ever dropped, so making and dropping a staging table ends all its voters.

Promise: P54 (no client or data makes a node die of memory), P58.
Steps: CREATE TABLE, INSERT one row, DROP TABLE, again and again. There is never more than one such table, with one row. To be quick
it has 1,500 columns and the cluster plans for 4 GB. A narrower table leaks in proportion. No fault is needed.
Expected: memory stays level.
Got: all three voters end with OutOfMemoryError, after 924 and 733 rounds. After the first the cluster took no
connection after `down` and `up`. After the second it started.
Control: CONTROL=1 keeps the table and truncates it instead, and passes 1,500 rounds.
"""

import os
import time

import psycopg
from harness import Cluster, attempt, until, verdict

cluster = Cluster("--sources", "a", "--workers", "2", memory_mb=4000)
db = cluster.connect(prepare_threshold=None)
db.execute("SET statement_timeout = 20000")
db.execute("CREATE TABLE a.kept (id int PRIMARY KEY)")
db.execute("INSERT INTO a.kept VALUES (1)")
columns = ", ".join(f"measurement_of_sensor_number_{n} numeric(10, 2) DEFAULT {n}" for n in range(1500))
ROUND = [
    f"CREATE TABLE IF NOT EXISTS a.staging (id int PRIMARY KEY, {columns})",
    "INSERT INTO a.staging (id) VALUES (1)",
    "TRUNCATE a.staging" if os.environ.get("CONTROL") else "DROP TABLE a.staging",
]
end, rounds, error = time.monotonic() + 400, 0, None
while not error and rounds < 1500:
    assert time.monotonic() < end, "too slow"
    rounds += 1
    for sql in ROUND:
        error = error or attempt(db, sql)
time.sleep(3)
died = cluster.logs_with("OutOfMemoryError")
print(f"after {rounds} rounds: {error or 'no error'}; out of memory: {died}")
assert died or not error, error
cluster.down()
restart = cluster.freshet("up", check=False)
print(f"up exited with {restart.returncode}: {restart.stderr.strip()}")


def readable():
    try:
        return attempt(cluster.connect(), "SELECT * FROM a.kept") == [(1,)]
    except psycopg.Error:
        return False


verdict(
    not died, f"{died} ran out of memory in {rounds} rounds. After a restart, a.kept can be read: {until(readable, 20)}"
)
