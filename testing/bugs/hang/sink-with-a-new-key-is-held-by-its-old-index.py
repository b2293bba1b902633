"""A sink that is made again with a wider key waits for ever "for its key to be unique", though that key is unique.

Promise: P117, "The sink goes on by itself once that is mended", P189 and P195.
Steps: a sink with key (shop) makes its table. The view gets a second row for a shop, which holds the sink up. The user mends that
  by dropping the sink and making it again with key (shop, day).
Expected: the table follows the view, or CREATE SINK refuses the table. Got: it is accepted, and never writes a row.
Cause: StagingTable.publish leaves the unique index that the earlier sink made, TargetTable.describe overlooks it, and
  PostgresTarget.failure takes any 23505 for a repeated key of the view.
"""

import os

from harness import Cluster, Postgres, attempt, until, verdict

server = Postgres()
target, db = server.connect(), Cluster("--sources", "s", "--workers", "1", memory_mb=4000).connect()
sink = f"CREATE SINK k FROM v INTO POSTGRES (url '{server.url}', table 'copy', key ({{}}))"
db.execute("CREATE TABLE s.t (shop int, day int, PRIMARY KEY (shop, day)); INSERT INTO s.t VALUES (1, 1)")
db.execute("CREATE MATERIALIZED VIEW v AS TABLE s.t")
db.execute(sink.format("shop, day" if os.environ.get("BUG_CONTROL") else "shop"))
read = "SELECT * FROM copy ORDER BY day"
assert until(lambda: attempt(target, read) == [(1, 1)], 60), "the first load never came"
db.execute("INSERT INTO s.t VALUES (1, 2)")
db.execute("DROP SINK k")
answer = attempt(db, sink.format("shop, day"))
if "55000" in answer:
    verdict(True, answer)
is_equal = until(lambda: attempt(target, read) == [(1, 1), (1, 2)], 20)
verdict(
    is_equal,
    f"the table has {attempt(target, read)}, and waiting_for is {attempt(db, 'SELECT waiting_for FROM freshet.sinks')}",
)
