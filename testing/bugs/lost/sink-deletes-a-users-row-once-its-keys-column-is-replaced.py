"""A sink still deletes a user's row that took another's place, if the key's column has been replaced.

Promise: P120, and docs/guides/sinks.md, "A sink deletes no key that a sink didn't write."
Steps: a sink fills a table, and is dropped. The user deletes a row, and adds one under another key, with the same state and a note of
  their own. The key's column is replaced, as the manual says, and the sink is made again.
Expected: the user's row stays. Got: it is deleted, with its note.
Cause: DigestRow.hasSameValuesLeft vouches for every row by the columns that are left, though those don't tell rows apart.

0.4.0 deletes every row that the view lacks. With BUG_CONTROL=1 the old key's column stays.
"""

import os

from harness import Cluster, Postgres, attempt, until, verdict

CASES = {"emptied": ("open", "int")}
server = Postgres()
target = server.connect(prepare_threshold=None)
db = Cluster("--sources", "s", "--workers", "1", memory_mb=4000).connect()
sink = f"CREATE SINK {{0}} FROM {{1}} INTO POSTGRES (url '{server.url}', table '{{0}}', key ({{2}}))"
db.execute("CREATE TABLE s.t (id int PRIMARY KEY, state text)")
db.execute("INSERT INTO s.t VALUES (1, 'open'), (2, 'open'), (3, 'open')")
db.execute("CREATE MATERIALIZED VIEW v AS TABLE s.t")
db.execute("CREATE MATERIALIZED VIEW later AS SELECT id AS code, state FROM s.t WHERE id < 3")
for name, (state, kind) in CASES.items():
    db.execute(sink.format(name, "v", "id"))
    assert until(lambda name=name: len(attempt(target, f"TABLE {name}")) == 3, 60), "the first load never came"
    db.execute(f"DROP SINK {name}")
    target.execute(f"ALTER TABLE {name} ADD note text")
    target.execute(f"DELETE FROM {name} WHERE id = 1; INSERT INTO {name} VALUES (-1, '{state}', 'precious')")
    if not os.environ.get("BUG_CONTROL"):
        target.execute(f"ALTER TABLE {name} DROP id")
    target.execute(f"ALTER TABLE {name} ADD code {kind}")
    attempt(db, sink.format(name, "later", "code"))
undecided = "SELECT name FROM freshet.sinks WHERE frontier IS NULL AND waiting_for ~ 'no sink wrote' IS NOT TRUE"
assert until(lambda: attempt(db, undecided) == [], 60), "a sink neither loads nor refuses"
lost = [name for name in CASES if not attempt(target, f"SELECT 1 FROM {name} WHERE note = 'precious'")]
verdict(not lost, f"the user's row is gone from {lost}")
