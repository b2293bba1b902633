"""A migration's `freshet.last_commit` names the commit of another session.

Promise: P22, `freshet.last_commit` is right.
Steps: while other sessions insert, run migrations that each record themselves, and list the changes at each one's position. The control has no other sessions.
Expected: the migration's record. Got: another session's row.
Cause: `Definitions.land` gave the source's head after the rows had landed.
"""

import os
import threading

from harness import Cluster, attempt, last_position, verdict

cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=4000)
db = cluster.connect()
db.execute("CREATE TABLE a.done (id int PRIMARY KEY); CREATE TABLE a.busy (id serial PRIMARY KEY)")


def insert(connection):
    while attempt(connection, "INSERT INTO a.busy DEFAULT VALUES") == []:
        pass


for _ in range(0 if os.environ.get("BUG_CONTROL") else 4):
    threading.Thread(target=insert, args=[cluster.connect(2)], daemon=True).start()
wrong = 0
for number in range(20):
    db.execute(f"CREATE SCHEMA m{number}; INSERT INTO a.done VALUES ({number})")
    position = last_position(db)
    wrong += attempt(db, f"SELECT table_name FROM freshet.changes('a', {position - 1}, {position})") != [("done",)]
verdict(not wrong, f"{wrong} of 20 migrations were told another's position")
