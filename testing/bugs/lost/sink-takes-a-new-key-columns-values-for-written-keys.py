"""A sink deletes a user's row, since it takes the values of a column that replaced its key's for keys that it wrote.

Promise: P120, and docs/guides/sinks.md, "A sink deletes no key that a sink didn't write", and "the new sink may not know its rows. It
  then stops until you empty the table."
Steps: sinks fill two tables, each with a column of its user's, and are dropped. The user adds a row, and replaces the key's column.
  indexed: it has DEFAULT 0, and a unique constraint together with the user's column.
  mixed: it has DEFAULT 0, and the user fills it in for one of the sink's rows.
  Then the sinks are made again.
Expected: the user's rows stay. Got: they are deleted, with their notes.
Cause: WrittenRows knows the key's column by its name. tellsRowsApart doubts it only if all rows have one value, and no index has it.

0.4.0 was not tried. With BUG_CONTROL=1 the new columns have no default.
"""

import os

from harness import Cluster, Postgres, attempt, until, verdict

COLUMNS = {
    "indexed": "bigint DEFAULT 0, ADD UNIQUE (id, note)",
    "mixed": "bigint DEFAULT 0; UPDATE mixed SET id = 1 WHERE state = 'b'",
}
server = Postgres()
target = server.connect(prepare_threshold=None)
db = Cluster("--sources", "s", "--workers", "1", memory_mb=4000).connect()
sink = f"CREATE SINK {{0}} FROM v INTO POSTGRES (url '{server.url}', table '{{0}}', key (id))"
db.execute("CREATE TABLE s.t (id int PRIMARY KEY, state text); INSERT INTO s.t VALUES (0, 'a'), (1, 'b'), (4, 'c')")
db.execute("CREATE MATERIALIZED VIEW v AS TABLE s.t")
for name in COLUMNS:
    target.execute(f"CREATE TABLE {name} (id int, state text, note text)")
    db.execute(sink.format(name))
    assert until(lambda name=name: len(attempt(target, f"TABLE {name}")) == 3, 60), "the first load never came"
    db.execute(f"DROP SINK {name}")
db.execute("DELETE FROM s.t WHERE id = 4")
db.execute("REFRESH MATERIALIZED VIEW v")
for name, column in COLUMNS.items():
    target.execute(f"INSERT INTO {name} VALUES (-1, 'mine', 'precious')")
    target.execute(f"ALTER TABLE {name} DROP id, ADD id {'bigint' if os.environ.get('BUG_CONTROL') else column}")
    print(name, attempt(db, sink.format(name)))
undecided = "SELECT name FROM freshet.sinks WHERE frontier IS NULL AND waiting_for ~ 'no sink wrote' IS NOT TRUE"
assert until(lambda: attempt(db, undecided) == [], 30), "a sink neither loads nor refuses"
lost = {
    name: attempt(target, f"TABLE {name}")
    for name in COLUMNS
    if not attempt(target, f"SELECT 1 FROM {name} WHERE note = 'precious'")
}
verdict(not lost, f"the user's row is gone from {lost}")
