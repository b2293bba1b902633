"""A subscription to a plain view goes on sending new rows after the view's owner has lost the right to read its input.

Promise: P76; docs/operations/security.md: "REVOKE and DROP ROLE apply to open sessions, and end their subscriptions".
Steps: "alice" subscribes to her own plain view over "pay". Her SELECT on "pay" is revoked, and a row is written.
Expected: 42501. Got: the row.
Cause: the owner's rights were checked only as the statement was bound. A running subscription checks just its own role's.
"""

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "s", "--workers", "1", memory_mb=3000)
db, alice = cluster.connect(), cluster.connect(2)
db.execute("CREATE TABLE s.t (n int PRIMARY KEY); CREATE MATERIALIZED VIEW pay AS TABLE s.t")
db.execute("CREATE ROLE alice; GRANT SELECT ON pay TO alice; GRANT CREATE ON SCHEMA public TO alice")
alice.execute("SET ROLE alice; CREATE VIEW own AS TABLE pay")
alice.execute("DECLARE c CURSOR FOR SUBSCRIBE own; FETCH 1 FROM c")
db.execute("REVOKE SELECT ON pay FROM alice")
db.execute("INSERT INTO s.t VALUES (7)")
db.execute("REFRESH MATERIALIZED VIEW pay")
answer = attempt(alice, "FETCH 9 FROM c")
verdict(str(answer).startswith("42501"), f"after the REVOKE she gets {answer}")
