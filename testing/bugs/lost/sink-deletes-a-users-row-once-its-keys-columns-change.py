"""A sink deletes a user's row if a column of its key has changed, and the table has as many rows as before.

Promise: P120, "A sink refuses a table or topic with data that no sink wrote."
Steps: sinks fill three tables, and are dropped. In each the user deletes a row and adds one, and then widens, retypes or drops a column
  of the key. The sinks are made again.
Expected: the user's rows stay. Got: they are deleted.
Cause: no hash of a key outlasts such a change, so TableEvidence goes by the number of rows.
"""

from harness import Cluster, Postgres, attempt, until, verdict

CHANGES = {"widened": "ALTER id TYPE bigint", "retyped": "ALTER id TYPE numeric(12, 2)", "narrowed": "DROP region"}
server = Postgres()
target = server.connect(prepare_threshold=None)
db = Cluster("--sources", "s", "--workers", "1", memory_mb=4000).connect()
sink = f"CREATE SINK {{0}} FROM {{1}} INTO POSTGRES (url '{server.url}', table '{{0}}', key ({{2}}))"
db.execute("CREATE TABLE s.t (id int PRIMARY KEY, region text); INSERT INTO s.t VALUES (1, 'north'), (2, 'north')")
db.execute("CREATE MATERIALIZED VIEW wide AS TABLE s.t")
db.execute("CREATE MATERIALIZED VIEW narrow AS SELECT id FROM s.t")
for name, change in CHANGES.items():
    db.execute(sink.format(name, "wide", "region, id"))
    assert until(lambda name=name: len(attempt(target, f"TABLE {name}")) == 2, 60), "the first load never came"
    db.execute(f"DROP SINK {name}")
    target.execute(f"DELETE FROM {name} WHERE id = 1; INSERT INTO {name} VALUES (-1, 'north')")
    target.execute(f"ALTER TABLE {name} {change}")
    attempt(db, sink.format(name, "narrow", "id"))
undecided = "SELECT name FROM freshet.sinks WHERE frontier IS NULL AND waiting_for ~ 'no sink wrote' IS NOT TRUE"
assert until(lambda: attempt(db, undecided) == [], 60), "a sink neither loads nor refuses"
lost = [name for name in CHANGES if not attempt(target, f"SELECT 1 FROM {name} WHERE id = -1")]
verdict(not lost, f"the user's row is gone from {lost}")
