"""`pg_xact_status()` of a lost gateway's transaction needs a source that it never used, once its own has changed its primary.

Promises: P30 and P43.
Steps: a transaction takes an id and writes to source a. Kill its gateway, a's primary and b's voters, and ask the other gateway.
Expected: `aborted`. Got: 57P03.
Cause: only that primary's memory held that the transaction could commit nowhere else.
"""

from harness import Cluster, attempt, until, verdict

cluster = Cluster("--sources", "a,b", "--workers", "1", memory_mb=4000)
db, other = cluster.connect(1), cluster.connect(2)
db.execute("CREATE TABLE a.t (id int PRIMARY KEY)")
db.execute("BEGIN")
xid = db.execute("SELECT pg_current_xact_id()::text").fetchone()[0]
db.execute("INSERT INTO a.t VALUES (1)")
for node in cluster.nodes():
    if node["name"] in ("gateway-1", "b-1", "b-2", "b-3") or (node["role"] == "source" and node.get("leader")):
        cluster.kill(node)
known = until(lambda: attempt(other, f"SELECT pg_xact_status('{xid}')") == [("aborted",)], 20)
verdict(known, f"it is known to be aborted: {known}")
