"""A view can't be replaced while any other table of its source is rewritten more often than the view takes to fill.

Promise: P69 and P101: after upstream DDL, other tables' views go on.
Steps: a job rewrites a table of one row once a second. Replace a view of an unrelated table by a query that takes a few seconds to fill.
Expected: it returns after the fill. Got: it waits for as long as the job runs, and the workers begin the fill again and again.
Cause: whenever any view must be planned again, Replacements.force gives up every pending replacement over that source, whatever tables it
reads. The gateway sends it again, from nothing.
Control: the job only updates the row. 0.4.0 has this too.
"""

import os
import threading
import time

from harness import Cluster, Postgres, attempt, follow, verdict

server = Postgres(settings=["fsync=off"])
app = server.connect()
app.execute("CREATE TABLE calm (id int PRIMARY KEY); INSERT INTO calm SELECT generate_series(1, 50000)")
app.execute(
    "CREATE TABLE other (id int PRIMARY KEY); INSERT INTO other VALUES (1); CREATE PUBLICATION p FOR ALL TABLES"
)
db = Cluster("--sources", "", "--workers", "1", memory_mb=4000).connect()
follow(db, "s", server)
db.execute("CREATE MATERIALIZED VIEW calm AS SELECT max(id::text) FROM s.calm")
db.execute("CREATE MATERIALIZED VIEW other AS TABLE s.other")
db.execute("TABLE calm; TABLE other; SET statement_timeout = '60s'")
done = threading.Event()


def replace(length):
    began = time.monotonic()
    query = f"SELECT max(md5(repeat(id::text, {length}))) FROM s.calm"
    return attempt(db, f"CREATE OR REPLACE MATERIALIZED VIEW calm AS {query}"), round(time.monotonic() - began, 1)


def work():
    while not done.wait(1):
        control = os.environ.get("BUG_CONTROL")
        app.execute("UPDATE other SET id = id + 1" if control else "ALTER TABLE other ALTER id TYPE int USING id + 1")


job = threading.Thread(target=work, daemon=True)
job.start()
beside = replace(800)
done.set()
job.join()
alone = replace(801)
assert alone[0] == [] and alone[1] < 20, f"the fill is too slow by itself: {alone}"
verdict(beside[0] == [], f"the answer and its seconds beside the job: {beside}; after it: {alone}")
