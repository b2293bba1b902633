"""A statement that took a right away and gave 40003 succeeds when it is sent again, while the cut-off gateway still honours the right.

Promise: P76, P106; docs/operations/security.md, "If the statement is sent again, it succeeds only once every gateway has heard".
Steps: cut gateway-2 off, with the source. Through gateway-1, take each role's table away: by OWNER TO, or by DROP OWNED or REASSIGN OWNED within
BEGIN and COMMIT, as psycopg and migration tools do by default. Send each again after its 40003. Then the role writes through gateway-2.
Expected: 40003 again, as REVOKE and DROP ROLE give. Got: OWNER TO and REASSIGN OWNED succeed, and the role still writes.
DROP VIEW IF EXISTS within a block succeeds too.
Cause: SecondTries waits only for a statement that is its whole transaction, and only for a list of tags that lacks ALTER.
0.4.0 succeeded at the first try, and did not promise this.
Control: the cut is healed before the second tries.
"""

import os

from harness import Cluster, attempt, verdict

TAKINGS = {
    "ana": "ALTER TABLE a.ana OWNER TO freshet",
    "bo": "BEGIN; REASSIGN OWNED BY bo TO freshet; COMMIT",
    "cy": "BEGIN; DROP OWNED BY cy; COMMIT",
    "di": "BEGIN; REVOKE ALL ON a.di FROM di; COMMIT",
    "ed": "BEGIN; DROP ROLE IF EXISTS ed; COMMIT",
}
cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=4000)
db = cluster.connect()
for role in TAKINGS:
    db.execute(f"CREATE USER {role} PASSWORD 'secret'; CREATE TABLE a.{role} (id int PRIMARY KEY)")
    db.execute(f"ALTER TABLE a.{role} OWNER TO {role}" if role in ("ana", "bo") else f"GRANT ALL ON a.{role} TO {role}")
far = {role: cluster.connect(2, role, "secret", options="-c statement_timeout=15s") for role in TAKINGS}
assert all(attempt(far[role], f"INSERT INTO a.{role} VALUES (1)") == [] for role in TAKINGS)
cluster.freshet("fault", "isolate", "gateway-2", "a-1", "a-2", "a-3")
for statement in TAKINGS.values():
    print(statement, attempt(db, statement))
if os.environ.get("BUG_CONTROL"):
    cluster.freshet("fault", "heal")
honoured = [
    statement
    for role, statement in TAKINGS.items()
    if attempt(db, statement) == [] and attempt(far[role], f"INSERT INTO a.{role} VALUES (2)") == []
]
verdict(not honoured, f"the role still writes after these have succeeded: {honoured}")
