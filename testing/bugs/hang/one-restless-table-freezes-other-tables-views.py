"""While one table is set aside, a single migration of any other table freezes that one's views too, for as long as the first is restless.

Promise: P101, P69, and docs/internals/postgres.md: if such DDL goes on without a pause, only that table's views wait.
Steps: a job replaces a partition over and over, so its parent's view is frozen. Widen a varchar of an unrelated table once, which needs no
copy. Insert a row there, and read that table's view.
Expected: the row. Got: the view stands still until the job ends.
Cause: Replanner.replan plans every frozen view again whenever any is stale, and Replacements.force gives them all one batch. So they are one
switch, which is frozen as a whole and waits for the slowest table's copy.
Control: the varchar is not widened. 0.4.0 has this too.
"""

import os
import threading
import time

from harness import Cluster, Postgres, attempt, follow, until, verdict

server = Postgres(settings=["fsync=off"])
app = server.connect()
app.execute("CREATE TABLE calm (id int PRIMARY KEY, name varchar(10)); INSERT INTO calm VALUES (1)")
app.execute("CREATE TABLE parent (id int PRIMARY KEY) PARTITION BY LIST (id); CREATE PUBLICATION p FOR ALL TABLES")
db = Cluster("--sources", "", "--workers", "1", memory_mb=4000).connect()
follow(db, "s", server)
db.execute("CREATE MATERIALIZED VIEW calm AS TABLE s.calm; CREATE MATERIALIZED VIEW restless AS TABLE s.parent")
db.execute("TABLE calm; TABLE restless; SET statement_timeout = '5s'")
done = threading.Event()


def churn():
    with server.connect() as session:
        while not done.wait(0.02):
            session.execute("""DROP TABLE IF EXISTS scratch; CREATE TABLE scratch PARTITION OF parent DEFAULT;
                INSERT INTO scratch VALUES (1)""")


def shows(key, seconds):
    return until(lambda: attempt(db, f"SELECT id FROM calm WHERE id = {key}") == [(key,)], seconds)


job = threading.Thread(target=churn, daemon=True)
job.start()
time.sleep(5)
app.execute("INSERT INTO calm VALUES (2)")
assert shows(2, 30), "the job alone stops the view"
if not os.environ.get("BUG_CONTROL"):
    app.execute("ALTER TABLE calm ALTER name TYPE varchar(20)")
app.execute("INSERT INTO calm VALUES (3)")
went_on = shows(3, 30)
reasons = attempt(db, "SELECT name, lag_ms, waiting_for FROM freshet.views")
done.set()
job.join()
verdict(went_on, f"the row came within 30 s: {went_on}, {reasons}; once the job had ended: {shows(3, 30)}")
