"""A sink's commit takes effect after DROP SINK was answered, if the target refuses the sink's login by then.

Promise: P194, "DROP SINK leaves the target as it is."
Steps: the sink's table has a deferred foreign key, and a user's lock makes its check wait. The sink's role loses its login, as when
  a password is changed, and the sink is dropped. The user then lets go of the lock.
Expected: the table stays as it was when DROP SINK returned. Got: it changes.
Cause: the release can't log in to end the holder's session, whose COMMIT has been sent and waits in the server for as long as it takes.
"""

import os

from harness import Cluster, Postgres, attempt, until, verdict

server = Postgres()
target, user = server.connect(), server.connect()
db = Cluster("--sources", "s", "--workers", "1", memory_mb=4000).connect()
target.execute("""
    CREATE ROLE app LOGIN; GRANT ALL ON SCHEMA public TO app; SET ROLE app;
    CREATE TABLE vans (van int PRIMARY KEY); INSERT INTO vans VALUES (1), (2);
    CREATE TABLE copy (id int PRIMARY KEY, van int REFERENCES vans DEFERRABLE INITIALLY DEFERRED); RESET ROLE""")
db.execute("CREATE TABLE s.t (id int PRIMARY KEY, van int); INSERT INTO s.t VALUES (1, 1)")
db.execute("CREATE MATERIALIZED VIEW v AS TABLE s.t")
url = server.url.replace("postgres@", "app@")
db.execute(f"CREATE SINK copy FROM v INTO POSTGRES (url '{url}', table 'copy', key (id))")
assert until(lambda: attempt(target, "TABLE copy") == [(1, 1)], 60), "the first load never came"
user.execute("BEGIN; SELECT FROM vans WHERE van = 2 FOR UPDATE")
db.execute("UPDATE s.t SET van = 2")
assert until(lambda: attempt(target, "SELECT 1 FROM pg_locks WHERE NOT granted"), 20), "the sink never waited"
if not os.environ.get("BUG_CONTROL"):
    target.execute("ALTER ROLE app NOLOGIN")
db.execute("DROP SINK copy")
user.execute("COMMIT")
changed = until(lambda: attempt(target, "TABLE copy") != [(1, 1)], 5)
verdict(not changed, f"after DROP SINK the table went from [(1, 1)] to {attempt(target, 'TABLE copy')}")
