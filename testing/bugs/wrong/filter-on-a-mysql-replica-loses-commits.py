"""Commits that a listed replica's filter drops are lost for good, in silence: Freshet sees a new filter too late, and a rewrite never.

Promise: "Each logged transaction of a MySQL source appears whole and exactly once" (P292). A replica needs "no filters", and
  "CREATE SOURCE names every setting and right that is missing" (P297).
Steps: Freshet reads a replica. Stop its applier, insert a row on the primary, and start the applier again. The control sets no filter in
  between. Then do so with REPLICATE_IGNORE_TABLE, as MySQL's manual says to change a filter. Last, make a source whose replica has
  REPLICATE_REWRITE_DB, and insert a row.
Expected: every row, since Freshet leaves such a replica; or a refusal, or a stop.
Got: with the ignored table, Freshet moved to the primary within a second or two, and never had the row. With the rewrite, CREATE SOURCE
  took the replica, and fresh reads lacked every later row. Both sources said "streaming".
Cause (read): a replica logs a filtered transaction as an empty one with its GTID, so it counts as taken. Lookout.review reads the
  settings once a second, and Route.require then only moves on, without doubting what came since the last good review.
  Settings.hasFilters reads six fields of SHOW REPLICA STATUS, and Replicate_Rewrite_DB is not among them.
"""

import time

from harness import Cluster, attempt, until, verdict
from mysqls import Server

primary = Server(0)
replica = Server(1, source=primary)
primary.rows("CREATE TABLE shop.t (id int PRIMARY KEY)", "CREATE DATABASE copy", "CREATE TABLE copy.t LIKE shop.t")
replica.catch_up(primary)
db = Cluster("--sources", "").connect(options="-c statement_timeout=20s", prepare_threshold=None)
SERVERS = f"(primary '{primary.url}', replicas '{replica.url}')"


def lacks(source, row):
    time.sleep(4)
    return not until(lambda: attempt(db, f"SELECT id FROM {source}.t WHERE id = {row}") != [], 15)


def insert_around(row, *statements):
    replica.rows("STOP REPLICA SQL_THREAD")
    primary.rows(f"INSERT INTO shop.t VALUES ({row})")
    time.sleep(1)
    replica.rows(*statements, "START REPLICA SQL_THREAD")


db.execute(f"CREATE SOURCE a FROM MYSQL {SERVERS}")
assert until(
    lambda: (
        attempt(db, "SELECT state, decoding_server FROM freshet.sources")
        == [("streaming", f"127.0.0.1:{primary.port}")]
    ),
    60,
)
insert_around(1)
assert not lacks("a", 1), "the control lost its row"
insert_around(2, "CHANGE REPLICATION FILTER REPLICATE_IGNORE_TABLE = (shop.t)")
lost = ["an ignored table"] if lacks("a", 2) else []

insert_around(3, "CHANGE REPLICATION FILTER REPLICATE_IGNORE_TABLE = (), REPLICATE_REWRITE_DB = ((shop, copy))")
replica.catch_up(primary)
if not attempt(db, f"CREATE SOURCE b FROM MYSQL {SERVERS}"):
    assert until(lambda: isinstance(attempt(db, "TABLE b.t"), list), 60)
    primary.rows("INSERT INTO shop.t VALUES (4)")
    lost += ["a rewrite"] if lacks("b", 4) else []
verdict(
    not lost, f"rows are lost under {lost}: {attempt(db, 'SELECT name, state, decoding_server FROM freshet.sources')}"
)
