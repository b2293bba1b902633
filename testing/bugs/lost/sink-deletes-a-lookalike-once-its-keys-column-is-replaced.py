"""A sink deletes a user's row that looks like one of its own, once the key's column has been replaced.

Promise: P120, and docs/guides/sinks.md, "A sink deletes no key that a sink didn't write."
Steps: sinks fill two tables, each with a column of its user's.
  lookalike: the user replaces a row by one under another key, the sink commits once more before its next audit, and is dropped.
  defaulted: the sink is dropped, and the user adds a row.
  The key's column is then replaced, in the second table with a default that was a key, and the sinks are made again.
Expected: the user's rows stay. Got: they are deleted, with their notes.
Cause: WrittenRows takes rows for a sink's if they are old and their other columns add up, and takes the default for a written key.
"""

from harness import Cluster, Postgres, attempt, until, verdict

COLUMNS = {"lookalike": "bigint", "defaulted": "bigint DEFAULT 0"}
server = Postgres()
target = server.connect(prepare_threshold=None)
db = Cluster("--sources", "s", "--workers", "1", memory_mb=4000).connect()
sink = f"CREATE SINK {{0}} FROM v INTO POSTGRES (url '{server.url}', table '{{0}}', key (id))"
db.execute("CREATE TABLE s.t (id int PRIMARY KEY, state text); INSERT INTO s.t VALUES (0, 'open'), (1, 'open')")
db.execute("CREATE MATERIALIZED VIEW v AS TABLE s.t")
for name in COLUMNS:
    target.execute(f"CREATE TABLE {name} (id int, state text, note text)")
    db.execute(sink.format(name))
    assert until(lambda name=name: len(attempt(target, f"TABLE {name}")) == 2, 60), "the first load never came"
db.execute("DROP SINK defaulted")
target.execute("INSERT INTO defaulted VALUES (-1, 'open', 'precious')")
db.execute("DROP SINK lookalike")
target.execute("DELETE FROM lookalike WHERE id = 1; INSERT INTO lookalike VALUES (-1, 'open', 'precious')")
for name, column in COLUMNS.items():
    target.execute(f"ALTER TABLE {name} DROP id, ADD id {column}")
    attempt(db, sink.format(name))
undecided = "SELECT name FROM freshet.sinks WHERE frontier IS NULL AND waiting_for ~ 'no sink wrote' IS NOT TRUE"
assert until(lambda: attempt(db, undecided) == [], 60), "a sink neither loads nor refuses"
lost = [name for name in COLUMNS if not attempt(target, f"SELECT 1 FROM {name} WHERE note = 'precious'")]
verdict(not lost, f"the user's row is gone from {lost}")
