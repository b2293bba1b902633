"""START deletes and overwrites the rows with which a user has refilled a stopped sink's table, if its trigger was disabled for that.

Promise: P120, a sink refuses a table with data that no sink wrote, until ADOPT.
Steps: stop a sink. Its table's owner empties it and loads other rows with the triggers disabled, as `pg_restore --disable-triggers` does. Their
ids start at 1, as the view's do. A row leaves the view, and the sink is started.
Expected: 55000, and the rows stay. Got: one is deleted, and the others are overwritten.
Cause: a guard counts as having stood there while its trigger exists, and a TRUNCATE leaves the written keys.
Control: BUG_CONTROL=1 drops the trigger instead.
"""

import os
import time

from harness import Cluster, Postgres, attempt, until, verdict

LOAD = "INSERT INTO {0} SELECT generate_series(1, 3), 'mine'"
REFILLS = {
    "disabled": f"ALTER TABLE {{0}} DISABLE TRIGGER ALL; TRUNCATE {{0}}; {LOAD}",
    "restored": f"TRUNCATE {{0}}; ALTER TABLE {{0}} DISABLE TRIGGER ALL; {LOAD}; ALTER TABLE {{0}} ENABLE TRIGGER ALL",
}
server = Postgres()
target, db = server.connect(), Cluster("--sources", "a", "--workers", "1", memory_mb=4000).connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY, v text); INSERT INTO a.t SELECT generate_series(1, 3), 'the view''s'")
db.execute("CREATE MATERIALIZED VIEW v AS TABLE a.t")
for name, refill in REFILLS.items():
    db.execute(f"CREATE SINK {name} FROM v INTO POSTGRES (url '{server.url}', table '{name}', key (id))")
    assert until(lambda name=name: attempt(target, f"SELECT count(*) FROM {name}") == [(3,)], 60)
    db.execute(f"ALTER SINK {name} STOP")
    if os.environ.get("BUG_CONTROL"):
        target.execute(f"DROP TRIGGER freshet_guard ON {name}")
    target.execute(refill.format(name))
db.execute("DELETE FROM a.t WHERE id = 3")
answers = {name: attempt(db, f"ALTER SINK {name} START")[:5] for name in REFILLS}
time.sleep(8)
kept = {name: target.execute(f"SELECT count(*) FROM {name} WHERE v = 'mine'").fetchone()[0] for name in REFILLS}
verdict(set(kept.values()) == {3}, f"START gave {answers}, and of the user's 3 rows there are {kept}")
