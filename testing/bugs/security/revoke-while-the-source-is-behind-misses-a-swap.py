"""A REVOKE that follows a swap of tables which Freshet has yet to see leaves the role its grant on the table that has the name.

Promise: P76 (no read that began after the answer succeeds, through any fault).
Steps: a role may read three pairs of tables. The standby's replay is paused, and two pairs are swapped. One name is revoked while the primary is up,
  and one of each other pair while it is down. The cluster restarts, and both servers go on. Then the third pair is swapped.
Expected: each REVOKE returns, and a1 and b1 can't be read. The last swap came after the source had caught up, so its grant follows its table to c1.
Got: the role read a1 and b1.
"""

import time

from harness import PORT, Cluster, Postgres, attempt, follow, until, verdict

pg = Postgres()
up = pg.connect()
for pair in "abc":
    up.execute(f"""CREATE TABLE {pair}1 (id int PRIMARY KEY); INSERT INTO {pair}1 VALUES (1);
        CREATE TABLE {pair}2 (id int PRIMARY KEY); INSERT INTO {pair}2 VALUES (2)""")
up.execute("CREATE PUBLICATION p FOR ALL TABLES")
standby = Postgres("standby", port=PORT + 1001, copy_of=pg)
cluster = Cluster("--sources", "", "--workers", "1", memory_mb=3000)
db = cluster.connect(prepare_threshold=None)
follow(db, "shop", pg, standby)
db.execute("TABLE shop.a1")
db.execute("CREATE ROLE r LOGIN PASSWORD 'pw'; GRANT SELECT ON ALL TABLES IN SCHEMA shop TO r")
db.execute("SET statement_timeout = '15s'")


def swap(pair):
    pg.connect().execute(
        f"ALTER TABLE {pair}1 RENAME TO x; ALTER TABLE {pair}2 RENAME TO {pair}1; ALTER TABLE x RENAME TO {pair}2"
    )


def await_swap(pair):
    assert until(lambda: attempt(db, f"TABLE shop.{pair}1") == [(2,)], 60)


replay = standby.connect()
replay.execute("SELECT pg_wal_replay_pause()")
assert until(lambda: replay.execute("SELECT pg_get_wal_replay_pause_state()").fetchone() == ("paused",), 20)
swap("a")
swap("b")
db.execute("REVOKE SELECT ON shop.a1 FROM r")
pg.stop()
db.execute("REVOKE SELECT ON shop.b1, shop.c1 FROM r")
cluster.down()
cluster.up()
db = cluster.connect(prepare_threshold=None)
pg.start()
replay.execute("SELECT pg_wal_replay_resume()")
await_swap("b")
time.sleep(3)
swap("c")
await_swap("c")
role = cluster.connect(user="r", password="pw")
reads = [attempt(role, f"TABLE shop.{pair}1") for pair in "abc"]
verdict("42501" in reads[0] and "42501" in reads[1] and reads[2] == [(2,)], f"the role's reads gave {reads}")
