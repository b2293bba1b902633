"""A subscription that is opened in a transaction block starts without the session's own earlier commit.

Promise: "You need no position in a transaction block ... There a view waits until it holds the session's earlier commits to its tables"
    (guides/transactions.md).
Steps: the workers are paused for 3 s. Meanwhile a new session commits a row, begins a block, and declares a cursor for SUBSCRIBE. In the control
    it declares one for SELECT.
Expected: the first contents have the row, as in the control; or the manual excepts subscriptions.
Got: they come at once, at a frontier from before the commit. The row follows as a change.
Cause (read): only InputOpener uses OwnCommits.
"""

import threading

from harness import Cluster, verdict

cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=3000)
db, workers = cluster.connect(), cluster.nodes(role="worker")
db.execute("CREATE TABLE a.t (name text PRIMARY KEY); INSERT INTO a.t VALUES ('old')")
db.execute("CREATE MATERIALIZED VIEW v AS TABLE a.t")


def first_contents(name, query):
    db.execute("REFRESH MATERIALIZED VIEW v")
    session = cluster.connect()
    [cluster.pause(worker) for worker in workers]
    waking = threading.Timer(3, lambda: [cluster.resume(worker) for worker in workers])
    waking.start()
    for statement in f"INSERT INTO a.t VALUES ('{name}')", "BEGIN", f"DECLARE c CURSOR FOR {query}":
        session.execute(statement)
    rows = session.execute("FETCH 100 FROM c").fetchall()
    waking.join()
    session.close()
    return rows


assert ("selected",) in first_contents("selected", "TABLE v"), "the control lacks its row"
rows = first_contents("subscribed", "SUBSCRIBE v")
verdict(
    "subscribed" in str(rows), f"after committing the row 'subscribed', the session's subscription starts with {rows}"
)
