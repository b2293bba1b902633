"""After a migration changes the type of its key, a sink takes its own rows for somebody else's, and never is current again.

Promise: P189, "A sink keeps its table or topic equal to its view", and docs/guides/sinks.md, "If a migration of the source changes a
  type otherwise, the sink alters that column."
Steps: a sink makes its own table, with a timestamp in the key. One migration of the followed table deletes a row and makes the column a
  timestamptz. Nobody else touches the sink's table. BUG_CONTROL=1 only deletes the row.
Expected: the row leaves the sink's table. Got: it stays for good, and the sink says "it has rows that no sink wrote".
Cause: WrittenKeys has hashes of the keys' text. TableSurvey.adapted alters the column, which changes that text, and doesn't hash them
  again. Nor can the digest's sum of keys vouch for them. 0.4.0 stopped too, since it altered no column.
"""

import os

from harness import Cluster, Postgres, attempt, until, verdict

server = Postgres()
postgres = server.connect(prepare_threshold=None)
postgres.execute("""
    CREATE TABLE stops (id int PRIMARY KEY, van int, due timestamp);
    INSERT INTO stops VALUES (1, 1, '2026-01-01 10:00'), (2, 2, '2026-01-01 11:00');
    CREATE PUBLICATION freshet FOR TABLE stops""")
db = Cluster("--sources", "", "--workers", "1", memory_mb=4000).connect()
db.execute(f"CREATE SOURCE app FROM POSTGRES (primary '{server.url}', publication 'freshet')")
db.execute("CREATE MATERIALIZED VIEW board AS SELECT van, due FROM app.stops")
db.execute(f"CREATE SINK board FROM board INTO POSTGRES (url '{server.url}', table 'board', key (van, due))")


def vans(connection):
    return attempt(connection, "SELECT van FROM board ORDER BY van")


assert until(lambda: vans(postgres) == [(1,), (2,)], 60), "the first load never came"
postgres.execute(
    "DELETE FROM stops WHERE id = 1"
    + ("" if os.environ.get("BUG_CONTROL") else "; ALTER TABLE stops ALTER due TYPE timestamptz")
)
assert until(lambda: vans(db) == [(2,)], 60), "the view didn't follow"
verdict(
    until(lambda: vans(postgres) == [(2,)], 35),
    f"the table has the vans {vans(postgres)}, and the sink says {attempt(db, 'SELECT frontier, waiting_for FROM freshet.sinks')}",
)
