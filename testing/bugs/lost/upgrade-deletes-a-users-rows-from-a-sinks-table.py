"""The upgrade from 0.4.0 deletes the rows that a user has added to a sink's table.

Promise: P120, "A sink refuses a table or topic with data that no sink wrote."
Steps: a sink of 0.4.0 fills a table. The user adds two rows under other keys, and the sink goes on beside them. The cluster is upgraded
  while the view loses rows. Then the user deletes the two.
Expected: they stay, and the sink says that they hold it up. It goes on once they are gone. Got: they are deleted in silence.
Cause: a table without a digest is loaded once, and StagingTable.publish deletes every row that the view lacks.
"""

import threading

from harness import Cluster, Postgres, attempt, release, until, verdict

server = Postgres()
cluster = Cluster("--sources", "s", "--workers", "1", memory_mb=4000, launcher=release("c3e0c946"))
target, db, upgraded = server.connect(), cluster.connect(), threading.Event()
db.execute("CREATE TABLE s.t (id int PRIMARY KEY); INSERT INTO s.t SELECT generate_series(1, 9000)")
db.execute("CREATE MATERIALIZED VIEW v AS TABLE s.t")
db.execute(f"CREATE SINK copy FROM v INTO POSTGRES (url '{server.url}', table 'copy', key (id))")
assert until(lambda: attempt(target, "SELECT count(*) FROM copy") == [(9000,)], 60), "the first load never came"
target.execute("INSERT INTO copy VALUES (-1); INSERT INTO copy VALUES (-2)")
db.execute("DELETE FROM s.t WHERE id = 1")
assert until(lambda: attempt(target, "SELECT 1 FROM copy WHERE id = 1") == [], 60), "0.4.0 didn't go on"


def shrink():
    for number in range(2, 8000):
        if upgraded.wait(0.05):
            return
        try:
            with cluster.connect(1 + number % 2) as writer:
                writer.execute(f"DELETE FROM s.t WHERE id = {number}")
        except Exception:
            continue


def reason():
    return str(attempt(db, "SELECT waiting_for FROM freshet.sinks"))


def users_rows():
    return attempt(target, "SELECT id FROM copy WHERE id < 0")


shrinker = threading.Thread(target=shrink, daemon=True)
shrinker.start()
cluster.upgrade()
upgraded.set()
shrinker.join()
db = cluster.connect()
says_so = until(lambda: "no sink wrote" in reason(), 30)
if len(users_rows()) != 2 or not says_so:
    verdict(False, f"the user's rows are {users_rows()}, and the sink waits for {reason()}")
target.execute("DELETE FROM copy WHERE id < 0")
db.execute("ALTER SINK copy ADOPT")
goes_on = until(lambda: attempt(target, "TABLE copy ORDER BY id") == attempt(db, "TABLE v ORDER BY id"), 60)
verdict(goes_on, f"the user's rows stayed. Without them the sink waits for {reason()}")
