"""A migration's `freshet.last_commit` names another session's commit, if the same table's next migration follows closely.

Promise: P22, `freshet.last_commit` is right.
Steps: beside other writers, four sessions run migrations that record themselves in one table. Each lists the changes at its position.
Expected: its own record. Got: another session's row.
Cause: a primary remembers only each table's last landing, and otherwise the gateway gives the source's head.
Control: BUG_CONTROL=1 has one session.
"""

import os
import threading
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, attempt, last_position, verdict

cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=4000)
cluster.connect().execute("CREATE TABLE a.done (id int PRIMARY KEY); CREATE TABLE a.busy (id serial PRIMARY KEY)")


def insert(connection):
    while attempt(connection, "INSERT INTO a.busy DEFAULT VALUES") == []:
        pass


def migrate(session):
    db, told = cluster.connect(1 + session % 2), []
    for number in range(session * 1000, session * 1000 + 60):
        if attempt(db, f"CREATE SCHEMA m{number}; INSERT INTO a.done VALUES ({number})") == []:
            position = last_position(db)
            changes = f"SELECT new_row ->> 'id', table_name FROM freshet.changes('a', {position - 1}, {position})"
            told.append(db.execute(changes).fetchall() == [(str(number), "done")])
    return told


for _ in range(2):
    threading.Thread(target=insert, args=[cluster.connect(2)], daemon=True).start()
right = sum(ThreadPoolExecutor().map(migrate, range(1 if os.environ.get("BUG_CONTROL") else 4)), [])
assert len(right) >= 20, "few migrations committed"
verdict(all(right), f"{right.count(False)} of {len(right)} migrations were told another's position")
