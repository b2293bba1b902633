"""While a transaction's gateway is lost, `pg_xact_status()` has no answer if any source is down, even one that it never used.

Promises: P30, any gateway gives the outcome. P43, a source that is away delays nothing that doesn't use it.
Steps: a transaction takes an id and writes to source a. Kill its gateway and source b's voters, and ask the other gateway. The control leaves b up.
Expected: `aborted`. Got: 57P03.
Cause: an id is given before a source is named, so only the lost gateway knew where the commit could have gone.
"""

import os

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "a,b", "--workers", "1", memory_mb=4000)
db, other = cluster.connect(1), cluster.connect(2)
db.execute("CREATE TABLE a.t (id int PRIMARY KEY)")
db.execute("BEGIN")
xid = db.execute("SELECT pg_current_xact_id()::text").fetchone()[0]
db.execute("INSERT INTO a.t VALUES (1)")
victims = ["gateway-1"] + ([] if os.environ.get("BUG_CONTROL") else ["b-1", "b-2", "b-3"])
for node in cluster.nodes():
    if node["name"] in victims:
        cluster.kill(node)
answer = attempt(other, f"SELECT pg_xact_status('{xid}')")
verdict(answer == [("aborted",)], f"the status is {answer}")
