"""A migration turns a key of text into a uuid. The sink deletes the rows of its table, and with them the user's own columns.

Promise: "If a migration of the source changes a type otherwise, the sink alters that column", and "You can update your own columns"
  (docs/reference/sinks.md). Every value here has a cast to the new type.
Steps: a sink keeps a table that it has made, to which the user has added notes. Its keys are uuids in capitals, or numbers with leading zeros,
  as text. Upstream, `ALTER id TYPE uuid USING id::uuid`, or the same for bigint. In the control the uuids are in small letters.
Expected: the 1,000 rows keep their notes, or the sink waits.
Got: the notes are gone, the column is still text, and the sink says nothing.
Cause (read): `ColumnTypes.widened` alters no column of text, since that holds every value. But a key's text changes with its type, so the load
  takes each row for one that has left and another that has come.
"""

from harness import Cluster, Postgres, attempt, follow, until, verdict

CASES = {
    "control": ("md5(i::text)::uuid::text", "uuid"),
    "capitals": ("upper(md5(i::text)::uuid::text)", "uuid"),
    "zeros": ("lpad(i::text, 8, '0')", "bigint"),
}
server = Postgres()
up = server.connect()
up.execute("CREATE DATABASE app")
for name, (key, _) in CASES.items():
    up.execute(f"""CREATE TABLE {name} (id text PRIMARY KEY, n int);
        INSERT INTO {name} SELECT {key}, 1 FROM generate_series(1, 1000) i""")
up.execute("CREATE PUBLICATION p FOR ALL TABLES")
app = server.connect("app")
db = Cluster("--sources", "", "--workers", "1", memory_mb=3000).connect()
follow(db, "s", server)
url = server.url.removesuffix("postgres") + "app"


def notes_after_migrating(name):
    db.execute(f"CREATE MATERIALIZED VIEW {name} AS TABLE s.{name}")
    db.execute(f"CREATE SINK {name} FROM {name} INTO POSTGRES (url '{url}', table '{name}', key (id))")
    assert until(lambda: attempt(app, f"SELECT sum(n) FROM {name}") == [(1000,)], 90), "the first load did not come"
    app.execute(f"ALTER TABLE {name} ADD note text; UPDATE {name} SET note = 'by hand'")
    new = CASES[name][1]
    up.execute(f"ALTER TABLE {name} ALTER id TYPE {new} USING id::{new}; UPDATE {name} SET n = 2")
    followed = until(lambda: attempt(app, f"SELECT sum(n) FROM {name}") == [(2000,)], 40)
    return app.execute(f"SELECT count(note) FROM {name}").fetchone()[0], followed


assert notes_after_migrating("control") == (1000, True), "the control failed"
left = {name: notes_after_migrating(name)[0] for name in list(CASES)[1:]}
verdict(set(left.values()) == {1000}, f"of 1,000 notes there are left: {left}")
