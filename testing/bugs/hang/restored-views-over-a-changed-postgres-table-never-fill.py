"""After `restore --new-history`, views over a PostgreSQL source fill, also if a table was altered since the backup.

Promise: docs/operations/backups.md: --new-history brings back "everything". docs/operations/backups.md: "a restored cluster takes a new snapshot",
and a view whose table has a column of another type is planned again.
Steps: follow two tables, with a view on each; `backup`; `down`; on PostgreSQL, change an int column of one table to bigint;
`restore --new-history`; read both views.
Expected: both answer within seconds.
Got: neither ever answers, not even the one whose table is unchanged. They wait for "a replica of shop to replay position N:
capture-1 does not answer", while the source streams. A backup of 0.1.0 that has a column of an enum or inet does the same
with no DDL at all.
"""

from harness import SCRATCH, Cluster, Postgres, attempt, follow, until, verdict

pg = Postgres()
up = pg.connect()
up.execute(
    "CREATE TABLE t (id int PRIMARY KEY, k int); INSERT INTO t VALUES (1, 5);"
    "CREATE TABLE other (id int PRIMARY KEY); INSERT INTO other VALUES (1); CREATE PUBLICATION p FOR TABLE t, other"
)
cluster = Cluster("--sources", "", "--workers", "2")
db = cluster.connect()
follow(db, "shop", pg)
db.execute("CREATE MATERIALIZED VIEW v AS SELECT id, k FROM shop.t")
db.execute("CREATE MATERIALIZED VIEW untouched AS SELECT count(*) FROM shop.other")
assert attempt(db, "SELECT * FROM v") == [(1, 5)]
cluster.freshet("backup", "--to", str(SCRATCH / "backup"))
cluster.down()
up.execute("ALTER TABLE t ALTER k TYPE bigint")
cluster.dir = SCRATCH / "restored"
cluster.freshet("restore", "--from", str(SCRATCH / "backup"), "--new-history")
db = cluster.connect()
db.execute("SET statement_timeout = '3s'")


def answers():
    return [attempt(db, "SELECT * FROM v"), attempt(db, "SELECT * FROM untouched")]


filled = until(lambda: answers() == [[(1, 5)], [(1,)]], 75)
verdict(filled, f"75 s after the restore: {answers()}; {attempt(db, 'SELECT name, waiting_for FROM freshet.views')}")
