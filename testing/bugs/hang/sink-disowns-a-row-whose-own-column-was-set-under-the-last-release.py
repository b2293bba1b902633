"""A sink takes a row of 0.4.0's for somebody else's if the user has set a column of their own in it, and then writes nothing at all.

Promise: P197, "A sink takes an empty table that has more columns", and P195, "A sink that is dropped and created again writes only what
  differs."
Steps: a sink of 0.4.0 fills a table with one more column, which the user sets in a row. The sink goes on, and is dropped. That row leaves
  the view, and another comes. After the upgrade the sink is created again. BUG_CONTROL=1 sets the column in a row that stays.
Expected: the table follows, as in 0.4.0. Got: it gets neither change, and the sink says "it has rows that no sink wrote".
Cause: TableEvidence.presumeKeys leaves out rows whose cmin is 0, as any lone UPDATE makes it. StagingTable.publish commits nothing
  beside a stray row of an unsettled table.
"""

import os

from harness import Cluster, Postgres, attempt, release, until, verdict


def ids():
    return attempt(target, "SELECT id FROM copy ORDER BY id")


server = Postgres()
cluster = Cluster("--sources", "s", "--workers", "1", memory_mb=4000, launcher=release("c3e0c946"))
target, db = server.connect(), cluster.connect()
sink = f"CREATE SINK copy FROM v INTO POSTGRES (url '{server.url}', table 'copy', key (id))"
target.execute("CREATE TABLE copy (id int PRIMARY KEY, seen bool)")
db.execute("CREATE TABLE s.t (id int PRIMARY KEY); INSERT INTO s.t VALUES (1), (2)")
db.execute("CREATE MATERIALIZED VIEW v AS TABLE s.t")
db.execute(sink)
assert until(lambda: ids() == [(1,), (2,)], 60), "the first load never came"
target.execute(f"UPDATE copy SET seen = true WHERE id = {2 if os.environ.get('BUG_CONTROL') else 1}")
db.execute("INSERT INTO s.t VALUES (3)")
assert until(lambda: (3,) in ids(), 60), "0.4.0 didn't go on"
db.execute("DROP SINK copy")
cluster.upgrade()
db = cluster.connect()
db.execute("DELETE FROM s.t WHERE id = 1; INSERT INTO s.t VALUES (4)")
db.execute("REFRESH MATERIALIZED VIEW v")
if refusal := attempt(db, sink):
    verdict(False, refusal)
verdict(
    until(lambda: ids() == [(2,), (3,), (4,)], 30),
    f"the table has {ids()}, and the sink waits for {attempt(db, 'SELECT waiting_for FROM freshet.sinks')}",
)
