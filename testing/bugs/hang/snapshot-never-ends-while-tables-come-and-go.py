"""A source's snapshot never ends while published tables come and go, so the views of all its other tables wait.

Promise: P221, and docs/internals/postgres.md: if such DDL goes on without a pause, only that table's views wait.
Steps: a job replaces a child table over and over, under a publication of all tables. Create the source, and read a calm table's view.
Expected: its row. Got: "the first snapshot is 100% done", for as long as the job runs.
Cause: a snapshot ends only when every table's copy is whole at once, and there is always a new one.
"""

import os
import threading

from harness import Cluster, Postgres, attempt, follow, verdict

server = Postgres(settings=["fsync=off"])
app = server.connect()
app.execute("CREATE TABLE calm (id int PRIMARY KEY); INSERT INTO calm VALUES (1); CREATE PUBLICATION p FOR ALL TABLES")
app.execute("CREATE TABLE parent (id int PRIMARY KEY)")
db = Cluster("--sources", "", "--workers", "1", memory_mb=4000).connect()
done = threading.Event()


def churn():
    while not done.is_set() and not os.environ.get("BUG_CONTROL"):
        app.execute(
            "DROP TABLE IF EXISTS scratch; CREATE TABLE scratch (PRIMARY KEY (id)) INHERITS (parent); INSERT INTO scratch VALUES (1)"
        )


job = threading.Thread(target=churn, daemon=True)
job.start()
follow(db, "s", server)
db.execute("CREATE MATERIALIZED VIEW v AS TABLE s.calm; SET statement_timeout = '40s'")
answer = attempt(db, "TABLE v")
reason = attempt(db, "SELECT waiting_for FROM freshet.views")
done.set()
job.join()
verdict(answer == [(1,)], f"the view gives {answer}, and waits for {reason}")
