"""In a cluster that was restored from a backup, a view over PostgreSQL reads the table and the column that it names, and a grant is of one table.

Promise: P69, P66 (a view is right or fails with 55000), P75 and P76 (a role reads only what it was granted).
Steps: follow PostgreSQL, and take a backup. Then two usual migrations run upstream: `t` is renamed to t_old and a new `t` is made; and c.x is renamed
to x_old and a new c.x is added. `restore --new-history`. In the NEW cluster, make views of s.t_old and of s.c's x, which are right, and grant a new user
s.t_old only. Then widen a varchar of each table upstream, which plans the views again. No fault.
Expected: the views stay right, and the user can't read s.t.
Got: the view of s.t_old shows t's rows, the view of x shows x_old's values, at fresh frontiers. The user reads s.t.
"""

import time

from harness import SCRATCH, Cluster, Postgres, attempt, until, verdict

server = Postgres()
pg = server.connect()
pg.execute("""CREATE TABLE t (id int PRIMARY KEY, s varchar(10)); INSERT INTO t VALUES (1, 'old');
    CREATE TABLE c (id int PRIMARY KEY, s varchar(10), x int); INSERT INTO c VALUES (1, 'a', 1);
    CREATE PUBLICATION f FOR ALL TABLES""")
cluster = Cluster("--sources", "a", "--workers", "2", memory_mb=4000)
db = cluster.connect()
db.execute(f"CREATE SOURCE s FROM POSTGRES (primary '{server.url}', publication 'f')")
assert until(lambda: attempt(db, "SELECT s FROM s.t") == [("old",)], 60)


cluster.freshet("backup", "--to", str(SCRATCH / "backup"))
cluster.down()
pg.execute("""ALTER TABLE t RENAME TO t_old; CREATE TABLE t (id int PRIMARY KEY, s varchar(10)); INSERT INTO t VALUES (2, 'new');
    ALTER TABLE c RENAME x TO x_old; ALTER TABLE c ADD x int; UPDATE c SET x = 2""")
cluster.dir = SCRATCH / "restored"
cluster.freshet("restore", "--from", str(SCRATCH / "backup"), "--new-history")
db = cluster.connect()
db.execute("SET statement_timeout = '30s'")
assert until(lambda: attempt(db, "SELECT t.s, c.x FROM s.t, s.c") == [("new", 2)], 60)
db.execute("CREATE MATERIALIZED VIEW of_t AS SELECT * FROM s.t_old")
db.execute("CREATE MATERIALIZED VIEW of_c AS SELECT s, x FROM s.c")
db.execute("CREATE USER ana PASSWORD 'secret'")
db.execute("GRANT SELECT ON s.t_old TO ana")
leaked = attempt(cluster.connect(user="ana", password="secret"), "SELECT * FROM s.t")
assert attempt(db, "SELECT * FROM of_t") == [(1, "old")] and attempt(db, "SELECT * FROM of_c") == [("a", 2)]
pg.execute("ALTER TABLE t_old ALTER s TYPE varchar(20); ALTER TABLE c ALTER s TYPE varchar(20)")
time.sleep(5)
(position,) = pg.execute("SELECT pg_current_wal_lsn() - '0/0'").fetchone()
db.execute(f"SET freshet.min_frontier = 's:{position}'")
of_t, of_c = attempt(db, "SELECT * FROM of_t ORDER BY 1"), attempt(db, "SELECT * FROM of_c")
verdict(
    of_t == [(1, "old")] and of_c == [("a", 2)] and isinstance(leaked, str),
    f"t_old is [(1, 'old')] and its view {of_t}; c is [('a', 2)] and its view {of_c}; a user without a grant on t gets {leaked}",
)
