"""The rows of a new table stay in freshet.changes if its gateway dies between the source's commit and the catalog's.

Promise (docs/guides/transactions.md): DDL commits or rolls back with its transaction.
Steps: a block creates a table and inserts a row. The controller is paused during its COMMIT, and the gateway is killed.
Expected: the table exists with its row, or freshet.changes has no row of it.
Got: there is no such table, and the changes show an insert into it.
"""

import threading
import time

from harness import Cluster, attempt, until, verdict

cluster = Cluster("--sources", "a", "--workers", "2")
db, other = cluster.connect(1), cluster.connect(2)
gateway, controllers = cluster.nodes(name="gateway-1")[0], cluster.nodes(role="controller")
db.execute("BEGIN; CREATE TABLE a.t (id int PRIMARY KEY); INSERT INTO a.t VALUES (1)")
for node in controllers:
    cluster.pause(node)
threading.Thread(target=attempt, args=(db, "COMMIT")).start()
time.sleep(1)
cluster.kill(gateway)
time.sleep(3)
for node in controllers:
    cluster.resume(node)
assert until(lambda: attempt(other, "CREATE TABLE IF NOT EXISTS a.later (id int PRIMARY KEY)") == [], 30)


def changes():
    return other.execute("SELECT table_name FROM freshet.changes('a', 0, 1000000)").fetchall()


rows = attempt(other, "SELECT * FROM a.t")
verdict(
    rows == [(1,)] or until(lambda: not changes(), 15), f"the table gives {rows}, and the changes are of {changes()}"
)
