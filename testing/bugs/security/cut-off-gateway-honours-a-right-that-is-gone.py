"""A statement that takes a right away reports success, while a gateway that is cut off goes on honouring that right.

Promise: P76, "REVOKE and DROP ROLE apply to open sessions ... and survive any fault", together with P89: writes go on through a
gateway that is cut off with their source.
Steps: cut one gateway and a source off from the rest. Through the other gateway, revoke a role's right to write, and drop the plain view
that it may read. Then use both through the gateway that is cut off.
Expected: each statement fails, or its right is gone. Another role's write goes through either way, and once the cut is healed a second try succeeds.
Got: REVOKE succeeds with a warning, and DROP VIEW with none. The role deletes a row, and reads the view.
Cause: CatalogSpread gave up on a gateway after 5 s, and went by a list of statements that lacked drops and renamings.
Control: BUG_CONTROL=1 leaves out the cut.
"""

import os

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=4000)
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY); INSERT INTO a.t VALUES (1)")
db.execute("CREATE VIEW shown AS SELECT 'secret'")
db.execute("CREATE USER leaver PASSWORD 'secret'; CREATE USER app PASSWORD 'secret'")
db.execute("GRANT ALL ON a.t TO leaver, app; GRANT SELECT ON shown TO leaver")
leaver, app = cluster.connect(2, "leaver", "secret"), cluster.connect(2, "app", "secret")
assert attempt(leaver, "TABLE shown") == [("secret",)]
if not os.environ.get("BUG_CONTROL"):
    cluster.freshet("fault", "isolate", "gateway-2", "a-1", "a-2", "a-3")
REVOKE = "REVOKE ALL ON a.t FROM leaver"
uses = {REVOKE: "DELETE FROM a.t RETURNING id", "DROP VIEW shown": "TABLE shown"}
faults = []
for statement, use in uses.items():
    if attempt(db, statement) == [] and isinstance(got := attempt(leaver, use), list):
        faults.append(f"{statement} succeeded, and {use} gave {got}")
if (written := attempt(app, "INSERT INTO a.t VALUES (2)")) != []:
    faults.append(f"another role's write gave {written}")
cluster.freshet("fault", "heal")
if (again := attempt(db, REVOKE)) != [] or any(isinstance(attempt(leaver, use), list) for use in uses.values()):
    faults.append(f"after the cut, REVOKE gave {again or 'success'}, and the role may still have a right")
verdict(not faults, "; ".join(faults) or "no statement succeeded before its right was gone")
