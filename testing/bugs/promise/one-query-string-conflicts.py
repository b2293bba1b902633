"""Writes that arrive together with their commit get 40001.

Promise (docs/guides/transactions.md): "A single statement never conflicts. Nor do writes that arrive together with their commit: one query
string, or one pipeline up to its Sync."

Steps: while others update a row, send query strings that only write, with RETURNING or UPDATE ... FROM, 20 times each.
Expected: no 40001.
Got: nearly all of them fail with it.
"""

import threading

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "a", "--workers", "2")
db = cluster.connect()
db.execute("CREATE TABLE a.counters (id int PRIMARY KEY, n bigint)")
db.execute("INSERT INTO a.counters VALUES (1, 0), (2, 0)")
done = threading.Event()


def count(connection):
    while not done.is_set():
        attempt(connection, "UPDATE a.counters SET n = n + 1 WHERE id = 1")


for gateway in (1, 2):
    threading.Thread(target=count, args=(cluster.connect(gateway),), daemon=True).start()
db.execute("SET statement_timeout = '5s'")
conflicts = {}
for text in (
    "BEGIN; UPDATE a.counters SET n = n + 1 WHERE id = 1 RETURNING n; COMMIT",
    "UPDATE a.counters SET n = n - 1 WHERE id = 1 RETURNING n; UPDATE a.counters SET n = n + 1 WHERE id = 2",
    "BEGIN; UPDATE a.counters c SET n = c.n + v.more FROM (VALUES (1, 5)) v (id, more) WHERE c.id = v.id; COMMIT",
):
    for _ in range(20):
        if str(attempt(db, text)).startswith("40001"):
            conflicts[text] = conflicts.get(text, 0) + 1
        attempt(db, "ROLLBACK")
done.set()
verdict(
    not conflicts, "; ".join(f"{n} of 20 conflicts for [{text}]" for text, n in conflicts.items()) or "no conflicts"
)
