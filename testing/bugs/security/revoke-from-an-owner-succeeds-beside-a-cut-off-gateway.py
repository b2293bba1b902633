"""A REVOKE from a table's owner succeeds while a gateway is cut off, and the owner then deletes rows through that gateway.

Promise: P106, P76. docs/operations/security.md: once a statement that takes a right away has succeeded, no gateway honours that right.
Steps: cut gateway-2 off, with the source. Revoke DELETE from the table's owner, who then deletes a row there.
BUG_CONTROL=1 gives the role its privileges by a grant. Expected: 40003. Got: success, and the row is deleted.
In 0.4.0 such a REVOKE did nothing on any gateway.
Cause: LostRights doesn't compare Property.Renounced, so CatalogSpread waits only for an earlier narrowing, which every gateway has.
"""

import os
import time

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=4000)
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY); INSERT INTO a.t VALUES (1)")
db.execute("CREATE USER ana PASSWORD 'secret'")
db.execute("GRANT ALL ON a.t TO ana" if os.environ.get("BUG_CONTROL") else "ALTER TABLE a.t OWNER TO ana")
time.sleep(2)
far = cluster.connect(2, "ana", "secret", options="-c statement_timeout=20s")
assert attempt(far, "TABLE a.t") == [(1,)]
cluster.freshet("fault", "isolate", "gateway-2", "a-1", "a-2", "a-3")
time.sleep(3)
revoked, deleted = (
    attempt(db, "REVOKE DELETE ON a.t FROM ana"),
    attempt(far, "DELETE FROM a.t WHERE id = 1 RETURNING id"),
)
verdict(revoked != [] or deleted != [(1,)], f"REVOKE gave {revoked or 'success'}, and then the role deleted {deleted}")
