"""A sink refuses a table that only sinks have written, after its columns were changed as the manual says.

Promises: P195, P189, and docs/guides/sinks.md, "you must drop it to change the view's columns. Then add and drop the same columns in its
  table, before you create it again."
Steps: sinks fill four tables, and are dropped. Each table gets the columns of a new view by one ALTER TABLE, and nobody writes a row:
  the key is dropped and added with another type; all columns are replaced; the new key has a default; or a column of the key goes
  while another column is widened. The sinks are made again.
Expected: each table becomes equal to its view, as on 0.4.0.
Got: each sink loads again and again, is refused ("it has rows that no sink wrote"), and the table keeps its old rows.
Cause: WrittenRows.condition takes a column that was added under the key's name for the key, gives "false" if no column is left, takes a
  default for a user's key, and compares the sum of a column whose type has changed.

0.4.0 doesn't have the bug. With BUG_CONTROL=1 a column that is not of the key is dropped and added.
The manual's way now ends in ALTER SINK ... ADOPT.
"""

import os

from harness import Cluster, Postgres, attempt, until, verdict

# The first key, the change, the new view's columns, and its key.
CASES = {
    "retyped": ("id", "DROP id, ADD id text", "'c' || id AS id, region, n", "id"),
    "replaced": ("id", "DROP id, DROP region, DROP n, ADD code text, ADD m int", "'c' || id AS code, n AS m", "code"),
    "defaulted": ("id", "DROP id, ADD code text NOT NULL DEFAULT ''", "'c' || id AS code, region, n", "code"),
    "widened": ("region, id", "DROP region, ALTER n TYPE numeric(12, 2)", "id, n::numeric(12, 2) AS n", "id"),
}
if os.environ.get("BUG_CONTROL"):
    CASES = {"control": ("id", "DROP n, ADD n text", "id, region, 'c' || n AS n", "id")}
server = Postgres()
target = server.connect(prepare_threshold=None)
db = Cluster("--sources", "s", "--workers", "1", memory_mb=4000).connect()
sink = f"CREATE SINK {{0}} FROM {{1}} INTO POSTGRES (url '{server.url}', table '{{0}}', key ({{2}}))"
db.execute("CREATE TABLE s.t (id int PRIMARY KEY, region text, n int)")
db.execute("INSERT INTO s.t VALUES (1, 'north', 10), (2, 'south', 20), (3, 'west', 30)")
db.execute("CREATE MATERIALIZED VIEW v AS TABLE s.t")
for name, (key, *_) in CASES.items():
    db.execute(sink.format(name, "v", key))
for name in CASES:
    assert until(lambda name=name: len(attempt(target, f"TABLE {name}")) == 3, 60), "the first load never came"
    db.execute(f"DROP SINK {name}")
db.execute("DELETE FROM s.t WHERE id = 3")
refused = {}
for name, (_, change, columns, key) in CASES.items():
    target.execute(f"ALTER TABLE {name} {change}")
    db.execute(f"CREATE MATERIALIZED VIEW new_{name} AS SELECT {columns} FROM s.t")
    db.execute(sink.format(name, f"new_{name}", key) + " STOPPED")
    refused[name] = attempt(db, f"ALTER SINK {name} ADOPT")


def keys(connection, relation, key):
    return attempt(connection, f"SELECT {key} FROM {relation} ORDER BY 1")


def unequal():
    return [name for name, (*_, key) in CASES.items() if keys(target, name, key) != keys(db, f"new_{name}", key)]


until(lambda: not unequal(), 30)
reasons = dict(db.execute("SELECT name, waiting_for FROM freshet.sinks").fetchall())
held = {name: refused[name] or reasons[name] for name in unequal()}
verdict(not held, f"held up: {held}")
