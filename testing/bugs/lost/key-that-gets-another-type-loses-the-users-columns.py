"""A migration removes a duplicate and narrows the key's type. The sink deletes every row of its table, and with them the user's own columns.

Promise: "You can update your own columns" (docs/reference/sinks.md), and only "values that have no cast to the new type are null, or under such
  a key their rows are gone". Every timestamp has a cast to date.
Steps: a sink keeps a table of 1,000 days, to which the user has added notes. One day is there twice, with two times. Upstream, one transaction
  deletes the second row and runs `ALTER day TYPE date`. The control has no such row.
Expected: the 1,000 rows that stay in the view keep their notes, or the sink waits.
Got: every note is gone, and the sink says nothing.
Cause (read): the sink alters its table before it has applied the delete, so the unique index refuses. `TableAdapter.retype` takes that for a
  missing cast, and goes on to DELETE FROM the table.
"""

from harness import Cluster, Postgres, attempt, follow, until, verdict

server = Postgres()
up = server.connect()
up.execute("CREATE DATABASE app")
for name in "control", "twice":
    up.execute(f"""CREATE TABLE {name} (day timestamp PRIMARY KEY, n int);
        INSERT INTO {name} SELECT date '2020-01-01' + i, 1 FROM generate_series(0, 999) i""")
up.execute("INSERT INTO twice VALUES ('2020-01-01 10:00', 0); CREATE PUBLICATION p FOR ALL TABLES")
app = server.connect("app")
db = Cluster("--sources", "", "--workers", "1", memory_mb=3000).connect()
follow(db, "s", server)
url = server.url.removesuffix("postgres") + "app"


def notes_after_migrating(name):
    db.execute(f"CREATE MATERIALIZED VIEW {name} AS TABLE s.{name}")
    db.execute(f"CREATE SINK {name} FROM {name} INTO POSTGRES (url '{url}', table '{name}', key (day))")
    assert until(lambda: attempt(app, f"SELECT sum(n) FROM {name}") == [(1000,)], 90), "the first load did not come"
    app.execute(f"ALTER TABLE {name} ADD note text; UPDATE {name} SET note = 'by hand'")
    up.execute(f"DELETE FROM {name} WHERE n = 0; ALTER TABLE {name} ALTER day TYPE date; UPDATE {name} SET n = 2")
    followed = until(lambda: attempt(app, f"SELECT sum(n) FROM {name}") == [(2000,)], 40)
    return app.execute(f"SELECT count(note) FROM {name} WHERE n > 0").fetchone()[0], followed


assert notes_after_migrating("control") == (1000, True), "the control failed"
left, followed = notes_after_migrating("twice")
verdict(left == 1000, f"of 1,000 notes {left} are left, and the sink has {'followed' if followed else 'stopped'}")
