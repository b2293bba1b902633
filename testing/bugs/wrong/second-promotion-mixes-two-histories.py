"""After a failover to the wrong standby and then to the right one, a view keeps commits that are erased, and the source says `streaming`.

Promise: docs/operations/postgres-failover.md, "A failover or restore erases commits that Freshet has taken: The source stops, and its views say so".
Steps: a primary has two listed standbys. Row 2 reaches only the second before it and the primary go down. The first is promoted, and takes row 3.
  The second comes back, still a standby. The operator sees that it has more, stops the first, and promotes the second.
Expected: the source stops, or the view has rows 1, 2 and 4 as PostgreSQL does.
Got: rows 1, 2, 3 and 4, which no server ever had. Both promotions make a timeline 2, and only its number is compared. The second standby's spare slot was advanced to a position
  of the other history, and then counts as proof that the server has Freshet's last commit.
"""

import time

from harness import PORT, Cluster, Postgres, attempt, until, verdict

primary = Postgres()
up = primary.connect()
up.execute("CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE pad (x text); CREATE PUBLICATION p FOR TABLE t")
standbys = [Postgres(f"standby{i}", PORT + 1000 + i, copy_of=primary) for i in (1, 2)]
db = Cluster("--sources", "", "--workers", "2").connect()
db.execute(
    f"CREATE SOURCE shop FROM POSTGRES (primary '{primary.url}', standby '{standbys[0].url}', standby '{standbys[1].url}', publication 'p')"
)
db.execute("CREATE MATERIALIZED VIEW v AS SELECT array_agg(id ORDER BY id) FROM shop.t")


def ask(server, query):
    with server.connect() as connection:
        return attempt(connection, query)


def shows(rows, seconds=30):
    return until(lambda: attempt(db, "SELECT * FROM v") == [(rows,)], seconds)


for standby in standbys:
    assert until(
        lambda standby=standby: ask(
            standby, "SELECT 1 FROM pg_replication_slots WHERE confirmed_flush_lsn IS NOT NULL"
        ),
        60,
    ), "no spare slot"
up.execute("INSERT INTO t VALUES (1)")
assert shows([1]), "the view never followed"
time.sleep(2)
decoded = db.execute("SELECT decoding_server FROM freshet.sources").fetchone()[0]
first, second = sorted(standbys, key=lambda standby: not decoded.endswith(str(standby.port)))

ask(second, "SELECT pg_wal_replay_pause()")
ask(first, "ALTER SYSTEM SET primary_conninfo = ''")
ask(first, "SELECT pg_reload_conf()")
assert until(lambda: not ask(first, "SELECT 1 FROM pg_stat_wal_receiver"), 30), "the first standby still receives"
up.execute("INSERT INTO t VALUES (2); INSERT INTO pad SELECT repeat('x', 100) FROM generate_series(1, 20000)")
end = up.execute("SELECT pg_current_wal_lsn()").fetchone()[0]
assert until(lambda: ask(second, f"SELECT 1 WHERE pg_last_wal_receive_lsn() >= '{end}'"), 30), (
    "the second standby did not receive"
)
primary.stop("immediate")
second.stop("immediate")

ask(first, "SELECT pg_promote()")
ask(first, "INSERT INTO t VALUES (3)")
assert shows([1, 3], 90), "the first promotion was not followed"
second.start()
time.sleep(25)
first.stop()
ask(second, "SELECT pg_promote()")
ask(second, "INSERT INTO t VALUES (4)")

right = until(lambda: shows([1, 2, 4], 0) or attempt(db, "SELECT state FROM freshet.sources") == [("stopped",)], 90)
verdict(
    right,
    f"the view has {attempt(db, 'SELECT * FROM v')} and PostgreSQL {ask(second, 'SELECT array_agg(id ORDER BY id) FROM t')}; "
    f"the source is {attempt(db, 'SELECT state, waiting_for FROM freshet.sources')}",
)
