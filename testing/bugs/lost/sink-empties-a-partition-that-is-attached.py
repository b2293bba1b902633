"""A sink deletes all rows of a partition that is attached to its table.

Promise: P120, "A sink refuses a table or topic with data that no sink wrote."
Steps: a sink fills a partitioned table. The user attaches an archive, whose keys the view has never had, and later detaches it.
Expected: the archive keeps its rows, and the sink says that they hold it up. Then it goes on. Got: the archive is emptied.
Cause: TableSurvey takes a table for the sink's if any row is, and StagingTable.publish deletes every row that the view lacks.
"""

from harness import Cluster, Postgres, attempt, until, verdict


def reason():
    return str(attempt(db, "SELECT waiting_for FROM freshet.sinks"))


server = Postgres()
target, db = server.connect(), Cluster("--sources", "s", "--workers", "1", memory_mb=4000).connect()
target.execute("""
    CREATE TABLE archive (id int); INSERT INTO archive VALUES (1), (2);
    CREATE TABLE copy (id int) PARTITION BY RANGE (id);
    CREATE TABLE recent PARTITION OF copy FOR VALUES FROM (100) TO (200)""")
db.execute("CREATE TABLE s.t (id int PRIMARY KEY); INSERT INTO s.t VALUES (100), (101)")
db.execute("CREATE MATERIALIZED VIEW v AS TABLE s.t")
db.execute(f"CREATE SINK copy FROM v INTO POSTGRES (url '{server.url}', table 'copy', key (id))")
assert until(lambda: attempt(target, "SELECT count(*) FROM copy") == [(2,)], 60), "the first load never came"
target.execute("ALTER TABLE copy ATTACH PARTITION archive FOR VALUES FROM (0) TO (100)")
says_so = until(lambda: "no sink wrote" in reason(), 20)
if len(kept := attempt(target, "TABLE archive")) != 2 or not says_so:
    verdict(False, f"the archive has {kept}, and the sink waits for {reason()}")
db.execute("DELETE FROM s.t WHERE id = 100")
assert until(lambda: not attempt(target, "ALTER TABLE copy DETACH PARTITION archive"), 30), "it can't be detached"
goes_on = until(lambda: attempt(target, "TABLE copy") == [(101,)], 60)
verdict(goes_on, f"the archive kept its rows. Without it the sink waits for {reason()}")
