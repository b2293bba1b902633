"""Views over a new PostgreSQL source fill, also if a table is altered before its first snapshot.

Promise: docs/guides/postgres.md: "The first snapshot goes on behind it, and reads wait for that"; a change of a column's type is followed.
Steps: an open transaction on PostgreSQL delays the first snapshot; CREATE SOURCE; a view on each of two tables; an int column of one
becomes bigint; the transaction ends.
Expected: both views answer within seconds.
Got: neither answers until the workers are restarted. They wait for "a replica of shop to replay position N", which both have passed.
"""

from harness import Cluster, Postgres, attempt, follow, until, verdict

pg = Postgres()
up = pg.connect()
up.execute(
    "CREATE TABLE t (id int PRIMARY KEY, k int); INSERT INTO t VALUES (1, 5);"
    "CREATE TABLE other (id int PRIMARY KEY); INSERT INTO other VALUES (1); CREATE PUBLICATION p FOR TABLE t, other"
)
cluster = Cluster("--sources", "", "--workers", "2")
db = cluster.connect()
slow = pg.connect()
slow.execute("BEGIN; SELECT pg_current_xact_id()")
follow(db, "shop", pg)
db.execute("CREATE MATERIALIZED VIEW v AS SELECT id, k FROM shop.t")
db.execute("CREATE MATERIALIZED VIEW untouched AS SELECT count(*) FROM shop.other")
up.execute("ALTER TABLE t ALTER k TYPE bigint")
slow.execute("COMMIT")
db.execute("SET statement_timeout = '3s'")


def answers():
    return [attempt(db, "SELECT * FROM v"), attempt(db, "SELECT * FROM untouched")]


filled = until(lambda: answers() == [[(1, 5)], [(1,)]], 75)
verdict(filled, f"75 s later: {answers()}; {attempt(db, 'SELECT name, waiting_for FROM freshet.views')}")
