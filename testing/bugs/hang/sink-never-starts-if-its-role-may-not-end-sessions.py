"""A sink never writes a row if its role may not call pg_terminate_backend, though there is no session to end.

Promise: P198, "A sink needs only PostgreSQL 15 or later and a role with CREATE on the table's schema".
Steps: EXECUTE on pg_terminate_backend is revoked from PUBLIC. A role with CREATE on the schema gets a sink.
Expected: the table gets the view's row, and DROP SINK succeeds. A source works on such a server.
Got: CREATE SINK succeeds, and the sink waits for good with "permission denied for function pg_terminate_backend".
Cause: TableSession.endSessionsUpTo selects that function at each claim and release. PostgreSQL checks the right
  even if no row calls it. Slot.release had the same mistake.
Control: BUG_CONTROL=1 revokes nothing.
"""

import os

from harness import Cluster, Postgres, attempt, until, verdict

server = Postgres(settings=["fsync=off"])
target, db = server.connect(), Cluster("--sources", "s", "--workers", "1", memory_mb=4000).connect()
target.execute("CREATE ROLE app LOGIN; GRANT CREATE ON SCHEMA public TO app")
if not os.environ.get("BUG_CONTROL"):
    target.execute("REVOKE EXECUTE ON FUNCTION pg_terminate_backend FROM PUBLIC")
db.execute("CREATE TABLE s.t (id int PRIMARY KEY); INSERT INTO s.t VALUES (1)")
db.execute("CREATE MATERIALIZED VIEW v AS TABLE s.t")
url = server.url.replace("postgres@", "app@")
db.execute(f"CREATE SINK copy FROM v INTO POSTGRES (url '{url}', table 'copy', key (id))")
arrived = until(lambda: attempt(target, "TABLE copy") == [(1,)], 30)
reason = attempt(db, "SELECT waiting_for FROM freshet.sinks")
dropped = attempt(db, "DROP SINK copy")
verdict(arrived and not dropped, f"the row arrived: {arrived}; the sink waits for {reason}; DROP SINK gave {dropped}")
