"""A single UPDATE ... FROM, INSERT ... SELECT or UPDATE with a subquery never ends while others write a row that it reads.

Promise (docs/guides/transactions.md): "A single statement never conflicts."

Steps: four clients keep adding to one counter of a table of 1,000 rows. Another runs each statement alone, with a timeout of 15 s.
Expected: each ends at once, as it does in PostgreSQL, and as a plain UPDATE of the same row does here.
Got: each runs until its timeout, and without one for as long as the others write. The gateway keeps running it again.
"""

import threading

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "a", "--workers", "2")
db = cluster.connect()
db.execute(
    "CREATE TABLE a.counters (id int PRIMARY KEY, n bigint); CREATE TABLE a.archive (id int PRIMARY KEY, n bigint)"
)
db.execute("INSERT INTO a.counters SELECT g, 0 FROM generate_series(1, 1000) g")
done = threading.Event()


def count(connection):
    while not done.is_set():
        attempt(connection, "UPDATE a.counters SET n = n + 1 WHERE id = 1")


for gateway in (1, 2, 1, 2):
    threading.Thread(target=count, args=(cluster.connect(gateway),), daemon=True).start()
db.execute("SET statement_timeout = '15s'")
db.execute("UPDATE a.counters SET n = n + 1 WHERE id = 1")
failed = []
for statement in (
    "INSERT INTO a.archive SELECT * FROM a.counters",
    "UPDATE a.counters c SET n = c.n + v.more FROM (VALUES (1, 5), (2, 7)) v (id, more) WHERE c.id = v.id",
    "UPDATE a.counters SET n = (SELECT max(n) FROM a.counters) WHERE id = 3",
):
    if (outcome := attempt(db, statement)) != []:
        failed.append(f"{statement}: {outcome}")
done.set()
verdict(not failed, "; ".join(failed) or "all three ended")
