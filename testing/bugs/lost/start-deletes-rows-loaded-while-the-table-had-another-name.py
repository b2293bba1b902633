"""START deletes and overwrites the rows with which a user has refilled a stopped sink's table, if its trigger let them by without being disabled.

Promise: P120, and docs/guides/sinks.md: a table whose rows were changed past the trigger while its sink was stopped needs ADOPT.
Steps: stop a sink. Refill its table under another name or schema and move it back, or under session_replication_role where the sink's role
is not the owner. A row leaves the view, and the sink is started.
Expected: 55000, and the rows stay. Got: one is deleted, and the others are overwritten.
Cause: TableGuard.standsOver trusts unchanged catalog entries of the trigger, which does nothing in these cases.
Control: BUG_CONTROL=1 also disables the trigger.
"""

import os
import time

from harness import Cluster, Postgres, attempt, until, verdict

LOAD = "TRUNCATE {0}; INSERT INTO {0} SELECT generate_series(1, 3), 'mine'"
REFILLS = {
    "renamed": f"ALTER TABLE renamed RENAME TO tmp; {LOAD.format('tmp')}; ALTER TABLE tmp RENAME TO renamed",
    "moved": f"ALTER TABLE moved SET SCHEMA work; {LOAD.format('work.moved')}; ALTER TABLE work.moved SET SCHEMA public",
    "replica": f"SET session_replication_role = replica; {LOAD.format('replica')}; RESET session_replication_role",
}
server = Postgres()
target, db = server.connect(), Cluster("--sources", "a", "--workers", "1", memory_mb=4000).connect()
target.execute("CREATE SCHEMA work; CREATE ROLE w LOGIN; GRANT ALL ON SCHEMA public TO w")
target.execute("CREATE TABLE replica (id int PRIMARY KEY, v text); GRANT ALL ON replica TO w")
db.execute("CREATE TABLE a.t (id int PRIMARY KEY, v text); INSERT INTO a.t SELECT generate_series(1, 3), 'the view''s'")
db.execute("CREATE MATERIALIZED VIEW v AS TABLE a.t")
url = server.url.replace("postgres@", "w@")
for name, refill in REFILLS.items():
    db.execute(f"CREATE SINK {name} FROM v INTO POSTGRES (url '{url}', table '{name}', key (id))")
    assert until(lambda name=name: attempt(target, f"SELECT count(*) FROM {name}") == [(3,)], 60)
    db.execute(f"ALTER SINK {name} STOP")
    if os.environ.get("BUG_CONTROL"):
        target.execute(f"ALTER TABLE {name} DISABLE TRIGGER ALL")
    target.execute(refill)
db.execute("DELETE FROM a.t WHERE id = 3")
answers = {name: attempt(db, f"ALTER SINK {name} START")[:5] for name in REFILLS}
time.sleep(8)
kept = {name: target.execute(f"SELECT count(*) FROM {name} WHERE v = 'mine'").fetchone()[0] for name in REFILLS}
verdict(set(kept.values()) == {3}, f"START gave {answers}, and of the user's 3 rows there are {kept}")
