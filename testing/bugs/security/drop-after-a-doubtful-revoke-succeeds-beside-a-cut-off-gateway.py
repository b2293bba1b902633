"""After a REVOKE has given 40003, dropping the view succeeds, though the role still reads it through the cut-off gateway.

Promise: docs/operations/security.md: once a statement that drops what a role could use has succeeded, no gateway honours that right.
Steps: cut gateway-2 off, with the source and the shard. Revoke the role's grant, which gives 40003, and then drop the view to be sure.
BUG_CONTROL=1 leaves out the REVOKE. Expected: 40003 again. Got: success, and the role reads the view. In 0.4.0 no such statement fails.
Cause: LostRights.changedNames has no name for a revoked grant, so CatalogSpread takes the drop for that of a view which no role could use.
"""

import os
import time

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=4000)
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY, pay int); INSERT INTO a.t VALUES (1, 100)")
db.execute("CREATE MATERIALIZED VIEW v AS TABLE a.t")
db.execute("CREATE USER ana PASSWORD 'secret'; GRANT SELECT ON v TO ana")
far = cluster.connect(2, "ana", "secret", options="-c statement_timeout=20s")
assert attempt(far, "TABLE v") == [(1, 100)]
cluster.freshet("fault", "isolate", "gateway-2", *(f"{group}-{n}" for group in ("a", "store-1") for n in (1, 2, 3)))
time.sleep(3)
if not os.environ.get("BUG_CONTROL"):
    assert attempt(db, "REVOKE SELECT ON v FROM ana")[:5] == "40003"
dropped, read = attempt(db, "DROP MATERIALIZED VIEW v"), attempt(far, "TABLE v")
verdict(dropped != [] or read != [(1, 100)], f"the drop gave {dropped or 'success'}, and then the role read {read}")
