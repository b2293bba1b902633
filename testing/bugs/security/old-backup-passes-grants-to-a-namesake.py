"""After a backup of 0.2.0 is restored, a renamed followed table's grants and views pass to the table that has taken its name.

Promise: P76, "A grant never passes to a new object of the same name"; P69 (after any upstream DDL a view is right or fails).
Steps: on 0.2.0, a role may read a followed table, a view reads it, and a backup is taken. Upstream, the table is renamed and another is made
  with its name. This build runs `restore --new-history`.
Expected: 42501 on the new table, and the view keeps its table or fails with 55000. Got: the role and the view read the new table.

RELEASE_LAUNCHER is the `freshet` of a built checkout of 0.2.0. Without it, one is made. Set it to ./freshet for the control.
"""

from harness import SCRATCH, Cluster, Postgres, attempt, follow, release, until, verdict

old = release("6086a119")
pg = Postgres()
up = pg.connect()
up.execute("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1); CREATE PUBLICATION p FOR ALL TABLES")
cluster = Cluster("--sources", "a", "--workers", "2", memory_mb=4000, launcher=old)
db = cluster.connect()
follow(db, "shop", pg)
db.execute("CREATE MATERIALIZED VIEW v AS SELECT * FROM shop.t")
db.execute("CREATE USER ana PASSWORD 'a long secret'; GRANT SELECT ON shop.t TO ana")
assert until(lambda: attempt(db, "SELECT * FROM v") == [(1,)], 60)
cluster.freshet("backup", "--to", str(SCRATCH / "backup"))
cluster.down()
up.execute("ALTER TABLE t RENAME TO archived; CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (9)")
cluster.dir, cluster.launcher = SCRATCH / "restored", "./freshet"
cluster.freshet("restore", "--from", str(SCRATCH / "backup"), "--new-history")
db, ana = cluster.connect(), cluster.connect(user="ana", password="a long secret")
db.execute("SET statement_timeout = '30s'")
assert until(lambda: attempt(db, "SELECT * FROM shop.archived") == [(1,)], 60)
until(lambda: attempt(db, "SELECT * FROM v") == [(9,)], 10)
read, shown = attempt(ana, "SELECT * FROM shop.t"), attempt(db, "SELECT * FROM v")
verdict([(9,)] not in (read, shown), f"the role reads {read}, and the view gives {shown}")
