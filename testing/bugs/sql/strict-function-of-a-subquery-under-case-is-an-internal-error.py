"""A STRICT function whose argument is a correlated aggregate gives XX000 under CASE.

Promise: P141 and P72.
Steps: SELECT CASE WHEN k > 0 THEN plus(k, (SELECT max(t.k + u.id) FROM a.t u)) END FROM a.t. The control has no CASE.
Expected: 4 and 6. Got: XX000, and "columns are still free" in the gateway's log. 0.4.0 has the bug too.
Cause: Rel.toPlan meets a column that nothing gives. Presumably the guard of one copy of the subquery reads the other copy.
"""

import os

from harness import Cluster, attempt, verdict

db = Cluster("--sources", "a", "--workers", "1", memory_mb=4000).connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY, k int)")
db.execute("CREATE FUNCTION plus(x bigint, y bigint) RETURNS bigint IMMUTABLE STRICT RETURN x + y")
db.execute("INSERT INTO a.t VALUES (1, 1), (2, 2)")
call = "plus(k, (SELECT max(t.k + u.id) FROM a.t u))"
value = call if os.environ.get("BUG_CONTROL") else f"CASE WHEN k > 0 THEN {call} END"
got = attempt(db, f"SELECT {value} FROM a.t")
verdict(sorted(got) == [(4,), (6,)], f"it gave {got}")
