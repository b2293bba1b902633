"""A job that makes an empty partition and then loads it stalls all the table's views until the load commits.

Promise: P66 with P37, "With all sources reachable, no view trails by over 2 s".
Steps: CREATE TABLE ... PARTITION OF commits. The same session then opens a transaction, inserts into that partition, and is
    still at work 30 s later. Another session commits a row to an old partition. The primary is decoded.
Expected: the view shows that row at once. The script allows 30 s.
Got: the view stands still for as long as the job's transaction is open.
Cause: Writers.haveEnded lets no chunk of the new partition be read until every transaction that has a RowExclusiveLock on it
    has ended, though only those that have committed matter.
"""

import os

from harness import Cluster, Postgres, attempt, verdict, wal_position

server = Postgres()
pg, job = server.connect(), server.connect()
pg.execute("""
    CREATE TABLE events (id int, day int, PRIMARY KEY (id, day)) PARTITION BY LIST (day);
    CREATE TABLE events_1 PARTITION OF events FOR VALUES IN (1);
    CREATE PUBLICATION freshet FOR ALL TABLES""")
db = Cluster().connect()
db.execute(f"CREATE SOURCE shop FROM POSTGRES (primary '{server.url}', publication 'freshet')")
db.execute("CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM shop.events")
assert db.execute("SELECT * FROM v").fetchall() == [(0,)]

job.execute("""
    BEGIN; CREATE TABLE events_2 PARTITION OF events FOR VALUES IN (2); COMMIT;
    BEGIN; INSERT INTO events VALUES (1, 2)""")
if os.environ.get("BUG_CONTROL"):
    job.execute("ROLLBACK")
pg.execute("INSERT INTO events VALUES (1, 1)")
position = wal_position(pg)
db.execute(f"SET statement_timeout = '30s'; SET freshet.min_frontier = 'shop:{position}'")
got = attempt(db, "SELECT * FROM v")
db.execute("RESET freshet.min_frontier")
verdict(
    got == [(1,)],
    f"the read gave {got}, and the view says {attempt(db, 'SELECT lag_ms, waiting_for FROM freshet.views')}",
)
