"""When a migration of the source widens a key, and the sink's ALTER TABLE fails for a passing reason, the sink deletes every row of its table.

Promise: "You can update your own columns" (docs/reference/sinks.md), and only "values that have no cast to the new type are null, or under such
  a key their rows are gone". An int has a cast to bigint.
Steps: a sink keeps a table that it has made, to which the user has added a column of notes. Upstream, `ALTER TABLE t ALTER id TYPE bigint`.
  A READ COMMITTED transaction has read the table, so the sink's ALTER waits for it. It ends 1.2 s later, and the sink's role has a
  lock_timeout of 1 s. The control's has none.
Expected: the sink tries again, and the 1,000 notes stay.
Got: every note is gone, and the sink says nothing.
Cause (read): `TableAdapter.retype` takes any failure of `TargetConnection.attempt` for a missing cast, and goes on to DELETE FROM the table.
"""

import time

from harness import Cluster, Postgres, attempt, follow, until, verdict

WAYS = "control", "timeout"
server = Postgres()
up = server.connect()
up.execute("CREATE DATABASE app")
for way in WAYS:
    up.execute(f"""CREATE TABLE {way} (id int PRIMARY KEY, n int); INSERT INTO {way} SELECT i, 1 FROM generate_series(1, 1000) i;
        CREATE ROLE {way} LOGIN""")
up.execute("CREATE PUBLICATION p FOR ALL TABLES; ALTER ROLE timeout SET lock_timeout = '1s'")
app = server.connect("app")
db = Cluster("--sources", "", "--workers", "1", memory_mb=3000).connect()
follow(db, "s", server)


def waiting(way):
    return app.execute(
        "SELECT pid, query_start FROM pg_stat_activity WHERE usename = %s AND wait_event_type = 'Lock' AND query ~ '^ALTER TABLE'",
        [way],
    ).fetchone()


def notes_after(way):
    table = f"{way}.copy"
    app.execute(f"CREATE SCHEMA AUTHORIZATION {way}")
    db.execute(f"CREATE MATERIALIZED VIEW {way} AS TABLE s.{way}")
    url = f"postgres://{way}@127.0.0.1:{server.port}/app"
    db.execute(f"CREATE SINK {way} FROM {way} INTO POSTGRES (url '{url}', table '{table}', key (id))")
    assert until(lambda: attempt(app, f"SELECT sum(n) FROM {table}") == [(1000,)], 90), "the first load did not come"
    app.execute(f"ALTER TABLE {table} ADD note text; UPDATE {table} SET note = 'by hand'")
    time.sleep(3)
    with server.connect("app") as user:
        user.execute(f"BEGIN; SELECT FROM {table} WHERE id = 1")
        up.execute(f"ALTER TABLE {way} ALTER id TYPE bigint; UPDATE {way} SET n = 2")
        assert until(lambda: waiting(way), 60), "the sink never came to its ALTER"
        time.sleep(1.2)
    assert until(lambda: attempt(app, f"SELECT sum(n) FROM {table}") == [(2000,)], 90), "the sink did not follow"
    return app.execute(f"SELECT count(note) FROM {table}").fetchone()[0]


assert notes_after("control") == 1000, "the control lost notes"
left = notes_after("timeout")
verdict(left == 1000, f"of 1,000 notes {left} are left")
