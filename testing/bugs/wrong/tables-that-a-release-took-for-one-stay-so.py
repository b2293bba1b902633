"""Two followed tables that 0.2.0 took for one after a restore stay so after the upgrade: a view reads the wrong one, and a grant holds for both.

Promise: P69, P66 (a view is right or fails with 55000), P75 and P76 (a role reads only what it was granted).
Steps: on 0.2.0, take a backup, rename `t` to t_old upstream, make a new `t`, and `restore --new-history`. Upgrade. Only then make a view of
  each table, and grant a new user s.t_old. Widen a varchar of each table upstream, which plans the views again.
Expected: the views stay right, and the user can't read s.t.
Got: both views show t's rows after the DDL, and the user reads s.t.

RELEASE_LAUNCHER is the `freshet` of a built checkout of 0.2.0. Without it, one is made. Set it to ./freshet for the control.
"""

import time

from harness import SCRATCH, Cluster, Postgres, attempt, follow, release, until, verdict, wal_position

old = release("6086a119")
pg = Postgres()
up = pg.connect()
up.execute("""CREATE TABLE t (id int PRIMARY KEY, s varchar(10)); INSERT INTO t VALUES (1, 'old');
    CREATE PUBLICATION p FOR ALL TABLES""")
cluster = Cluster("--sources", "a", "--workers", "2", memory_mb=4000, launcher=old)
db = cluster.connect()
follow(db, "s", pg)
assert until(lambda: attempt(db, "SELECT s FROM s.t") == [("old",)], 60)
cluster.freshet("backup", "--to", str(SCRATCH / "backup"))
cluster.down()
up.execute("""ALTER TABLE t RENAME TO t_old; CREATE TABLE t (id int PRIMARY KEY, s varchar(10));
    INSERT INTO t VALUES (2, 'new')""")
cluster.dir = SCRATCH / "restored"
cluster.freshet("restore", "--from", str(SCRATCH / "backup"), "--new-history")
db = cluster.connect()
assert until(lambda: attempt(db, "SELECT t.s, t_old.s FROM s.t, s.t_old") == [("new", "old")], 60)
cluster.down()
cluster.launcher = "./freshet"
cluster.up()
db = cluster.connect()
db.execute("SET statement_timeout = '60s'")


def read(query):
    position = wal_position(up)
    db.execute(f"SET freshet.min_frontier = 's:{position}'")
    return attempt(db, query)


up.execute("UPDATE t SET id = 3")
assert until(lambda: read("SELECT t.id, t_old.id FROM s.t, s.t_old") == [(3, 1)], 60)
db.execute("CREATE MATERIALIZED VIEW of_old AS SELECT * FROM s.t_old")
db.execute("CREATE MATERIALIZED VIEW of_new AS SELECT * FROM s.t")
db.execute("CREATE USER ana PASSWORD 'secret'")
db.execute("GRANT SELECT ON s.t_old TO ana")
leaked = attempt(cluster.connect(user="ana", password="secret"), "SELECT * FROM s.t")
right = [[(1, "old")], [(3, "new")]]
before = [read("SELECT * FROM of_old"), read("SELECT * FROM of_new")]
up.execute("ALTER TABLE t_old ALTER s TYPE varchar(20); ALTER TABLE t ALTER s TYPE varchar(20)")
time.sleep(5)
after = [read("SELECT * FROM of_old"), read("SELECT * FROM of_new")]
verdict(
    before == after == right and str(leaked).startswith("42501"),
    f"t_old and t are {right}; their views were {before}, and after the DDL {after}; a user without a grant on t gets {leaked}",
)
