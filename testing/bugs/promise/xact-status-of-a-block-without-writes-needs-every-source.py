"""`pg_xact_status()` of a lost gateway's transaction needs every source, if it had written nothing outside a savepoint.

Promises: P30 and P43.
Steps: a transaction takes an id, and writes to source a after a savepoint. Kill its gateway and b's voters, and ask the other gateway.
Expected: `aborted`. Got: 57P03.
Cause: it may have rolled back to the savepoint and committed at b, which no running node would know.
"""

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "a,b", "--workers", "1", memory_mb=4000)
db, other = cluster.connect(1), cluster.connect(2)
db.execute("CREATE TABLE a.t (id int PRIMARY KEY)")
db.execute("BEGIN")
xid = db.execute("SELECT pg_current_xact_id()::text").fetchone()[0]
db.execute("SAVEPOINT s; INSERT INTO a.t VALUES (1)")
for node in cluster.nodes():
    if node["name"] in ("gateway-1", "b-1", "b-2", "b-3"):
        cluster.kill(node)
answer = attempt(other, f"SELECT pg_xact_status('{xid}')")
verdict(answer == [("aborted",)], f"the status is {answer}")
