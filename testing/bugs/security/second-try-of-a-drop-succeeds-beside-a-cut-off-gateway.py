"""A migration that drops a granted view and makes it again, or drops its source, succeeds at its second try while a gateway honours the grant.

Promise: P106, and docs/operations/security.md: "If the statement is sent again, it succeeds only once every gateway has heard."
Steps: cut gateway-2 off, with the built-in source and the shard. Through gateway-1, send each statement twice. Then the role reads through gateway-2.
Expected: 40003 both times. Got: success the second time, while the role still reads the old view.
Cause: Enforcement takes a statement for a second try only if it changes nothing. The second DROP drops the new view, which has no grants.
DROP SOURCE never comes to Enforcement.note.
Control: the cut is healed before the second tries. In 0.4.0 even the first try succeeds, with a warning.
"""

import os

from harness import Cluster, Postgres, attempt, follow, until, verdict

TAKINGS = {
    "stored": "BEGIN; DROP MATERIALIZED VIEW stored; CREATE MATERIALIZED VIEW stored AS SELECT id FROM a.t; COMMIT",
    "followed": "DROP SOURCE IF EXISTS s CASCADE",
}
TABLE = "CREATE TABLE {0} (id int PRIMARY KEY, pay int); INSERT INTO {0} VALUES (1, 100)"
server = Postgres()
server.connect().execute(TABLE.format("t") + "; CREATE PUBLICATION p FOR ALL TABLES")
cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=4000)
db = cluster.connect()
db.execute(TABLE.format("a.t"))
follow(db, "s", server)
db.execute("CREATE MATERIALIZED VIEW stored AS TABLE a.t")
db.execute("CREATE MATERIALIZED VIEW followed AS TABLE s.t")
db.execute("CREATE USER ana PASSWORD 'secret'; GRANT SELECT ON stored, followed TO ana")
far = cluster.connect(2, "ana", "secret", options="-c statement_timeout=20s")
assert all(attempt(far, f"TABLE {view}") == [(1, 100)] for view in TAKINGS)
cluster.freshet("fault", "isolate", "gateway-2", *(f"{group}-{n}" for group in ("a", "store-1") for n in (1, 2, 3)))
for statement in TAKINGS.values():
    print("first:", statement, attempt(db, statement))
if os.environ.get("BUG_CONTROL"):
    cluster.freshet("fault", "heal")
    assert until(lambda: attempt(db, "REVOKE ALL ON a.t FROM ana") == [], 30), "the gateway has not heard"
honoured = []
for view, statement in TAKINGS.items():
    second, read = attempt(db, statement), attempt(far, f"TABLE {view}")
    print("second:", statement, second, read)
    if second == [] and read == [(1, 100)]:
        honoured.append(view)
verdict(not honoured, f"the role still reads these after their second tries have succeeded: {honoured}")
