"""The manual's way to change a view's columns is refused if a column of the key goes, or gets another type.

Promise: docs/guides/sinks.md, "To change ... the key, drop the sink and create it again", and "you must drop it to change the view's
  columns. Then add and drop the same columns in its table, before you create it again." P195.
Steps: just those, for a column of the key. Nobody else writes a row. BUG_CONTROL=1 leaves that column out of the first key.
Expected: the new sink takes the table, as in 0.4.0. Got: 55000, "it has rows that no sink wrote".
Cause: TableEvidence.survey asks that WrittenKeys has every row, and hashes the new key where a column of the old one is gone. It
  matches none, though the storage is the same and no row is younger than the digest.
The manual's way now ends in ALTER SINK ... ADOPT.
"""

import os

from harness import Cluster, Postgres, attempt, until, verdict

server = Postgres()
target = server.connect(prepare_threshold=None)
db = Cluster("--sources", "s", "--workers", "1", memory_mb=4000).connect()
sink = f"CREATE SINK copy FROM {{}} INTO POSTGRES (url '{server.url}', table 'copy', key ({{}}))"
db.execute("CREATE TABLE s.t (id int PRIMARY KEY, region text, n int)")
db.execute("INSERT INTO s.t VALUES (1, 'north', 1), (2, 'south', 2)")
db.execute("CREATE MATERIALIZED VIEW wide AS TABLE s.t")
db.execute("CREATE MATERIALIZED VIEW narrow AS SELECT id, n FROM s.t")
db.execute(sink.format("wide", "id" if os.environ.get("BUG_CONTROL") else "region, id"))
assert until(lambda: attempt(target, "SELECT count(*) FROM copy") == [(2,)], 60), "the first load never came"
db.execute("DROP SINK copy")
target.execute("ALTER TABLE copy DROP region")
if refusal := attempt(db, sink.format("narrow", "id") + " STOPPED") or attempt(db, "ALTER SINK copy ADOPT"):
    verdict(False, refusal)
db.execute("UPDATE s.t SET n = 3 WHERE id = 1")
verdict(
    until(lambda: attempt(target, "TABLE copy ORDER BY id") == [(1, 3), (2, 2)], 30),
    f"the sink waits for {attempt(db, 'SELECT waiting_for FROM freshet.sinks')}",
)
