"""A sink that is created again under another role never writes, if that role may read and write the schema's tables but not delete.

Promise: P198, "A sink needs only PostgreSQL 15 or later and a role with CREATE on the table's schema", and docs/guides/sinks.md, "A role
  that may not read and write these has its own".
Steps: drop a sink, give its table to a role that has SELECT, INSERT and UPDATE on all tables of the schema, and create the sink again
  under that role. BUG_CONTROL=1 grants DELETE too.
Expected: it goes on, as in 0.4.0. Got: CREATE SINK succeeds, and the sink waits for good: "permission denied for table freshet_keys_...".
Cause: NoteTable.locate doesn't ask for DELETE, which WrittenKeys needs.
"""

import os

from harness import Cluster, Postgres, attempt, until, verdict

server = Postgres()
target, db = server.connect(), Cluster("--sources", "s", "--workers", "1", memory_mb=4000).connect()
sink = f"CREATE SINK copy FROM v INTO POSTGRES (url '{server.url}', table 'copy', key (id))"
db.execute("CREATE TABLE s.t (id int PRIMARY KEY); INSERT INTO s.t VALUES (1)")
db.execute("CREATE MATERIALIZED VIEW v AS TABLE s.t")
db.execute(sink)
assert until(lambda: attempt(target, "TABLE copy") == [(1,)], 60), "the first load never came"
db.execute("DROP SINK copy")
target.execute(f"""
    CREATE ROLE app LOGIN; GRANT CREATE ON SCHEMA public TO app; ALTER TABLE copy OWNER TO app;
    GRANT SELECT, INSERT, UPDATE {", DELETE" if os.environ.get("BUG_CONTROL") else ""} ON ALL TABLES IN SCHEMA public TO app""")
if refusal := attempt(db, sink.replace("//postgres@", "//app@")):
    verdict(False, refusal)
db.execute("INSERT INTO s.t VALUES (2)")
verdict(
    until(lambda: attempt(target, "TABLE copy ORDER BY id") == [(1,), (2,)], 30),
    f"the sink waits for {attempt(db, 'SELECT waiting_for FROM freshet.sinks')}",
)
