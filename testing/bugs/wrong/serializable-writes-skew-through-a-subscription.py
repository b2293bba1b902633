"""Two SERIALIZABLE transactions both commit a write skew, if they read the view by a subscription's cursor.

Promise: P19, SERIALIZABLE holds through views too.
Steps: two doctors are on call. Each fetches their number from a subscription in a transaction, goes off call, and commits.
Expected: 40001 for one, or a refusal. Got: both commit, and nobody is on call.
Cause: a subscription is not among the transaction's reads.
Control: BUG_CONTROL=1 has a cursor for a query.
"""

import os

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=4000)
sessions = cluster.connect(1), cluster.connect(2)
sessions[0].execute("CREATE TABLE a.on_call (id int PRIMARY KEY); INSERT INTO a.on_call VALUES (0), (1)")
sessions[0].execute("CREATE MATERIALIZED VIEW staffed AS SELECT count(*) FROM a.on_call")
read = "TABLE" if os.environ.get("BUG_CONTROL") else "SUBSCRIBE"
for statement in (
    "BEGIN ISOLATION LEVEL SERIALIZABLE",
    f"DECLARE c CURSOR FOR {read} staffed; FETCH 1 FROM c; CLOSE c",
    "DELETE FROM a.on_call WHERE id = {}",
    "COMMIT",
):
    print([attempt(db, statement.format(doctor)) for doctor, db in enumerate(sessions)])
left = sessions[0].execute("TABLE a.on_call").fetchall()
verdict(bool(left), f"{len(left)} doctors are on call")
