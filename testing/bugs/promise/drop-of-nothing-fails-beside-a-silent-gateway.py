"""DROP ... IF EXISTS of a name that never was gives 40003 while a gateway has yet to hear of a revocation.

Promise (docs/operations/security.md): only a statement that takes something away waits for every gateway.
Steps: pause a gateway, and drop a view that a role may read, which gives 40003. Then drop a table that never was, and the view again.
Expected: success, and 40003. Got: 40003 for both.
Cause: any statement that had nothing to do was taken for a second try.
"""

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "b", "--workers", "1", memory_mb=4000)
db = cluster.connect()
db.execute("CREATE ROLE ana; CREATE VIEW shown AS SELECT 1; GRANT SELECT ON shown TO ana")
cluster.pause(*cluster.nodes(name="gateway-2"))
assert attempt(db, "DROP VIEW shown")[:5] == "40003"
got = [attempt(db, "DROP TABLE IF EXISTS b.scratch")[:5], attempt(db, "DROP VIEW IF EXISTS shown")[:5]]
verdict(got == [[], "40003"], f"the drop of nothing and the second try gave {got}")
