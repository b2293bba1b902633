"""A view that has failed can change its columns under a sink, whose table then keeps old values in silence.

Promise: P196, "the view's columns can't change while it has a sink", and P115.
Steps: a view over a PostgreSQL table has a sink. A column is dropped there, so the view fails. It is replaced with fewer columns.
Expected: 2BP01, as for any other view. Got: it is replaced, and the table mixes new values with those of the column that is gone.
Cause: SinkRules.requireColumns skips a view whose failure() is set.
"""

import os

from harness import Cluster, Postgres, attempt, until, verdict

server, db = Postgres(), Cluster("--sources", "s", "--workers", "1", memory_mb=4000).connect()
pg = server.connect()
pg.execute(
    "CREATE TABLE t (id int PRIMARY KEY, n int, fax int); ALTER TABLE t REPLICA IDENTITY FULL; INSERT INTO t VALUES (1, 1, 0)"
)
pg.execute("CREATE PUBLICATION freshet FOR TABLE t")
db.execute(f"CREATE SOURCE p FROM POSTGRES (primary '{server.url}', publication 'freshet')")
db.execute("CREATE MATERIALIZED VIEW v AS SELECT id, n, 2 * n AS twice, fax FROM p.t")
db.execute(f"CREATE SINK k FROM v INTO POSTGRES (url '{server.url}', table 'copy', key (id))")
assert until(lambda: attempt(pg, "TABLE copy") == [(1, 1, 2, 0)], 60), "the first load never came"
if not os.environ.get("BUG_CONTROL"):
    pg.execute("ALTER TABLE t DROP COLUMN fax; UPDATE t SET n = 5")
    assert until(lambda: isinstance(attempt(db, "TABLE v"), str), 60), "the view never failed"
    until(lambda: "42703" in attempt(db, "SELECT fax FROM p.t"), 20)
answer = attempt(db, "CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT id, n FROM p.t")
if answer:
    verdict(True, answer)
until(lambda: attempt(pg, "SELECT n FROM copy") == [(5,)], 15)
status = attempt(db, "SELECT waiting_for FROM freshet.sinks")
verdict(
    False,
    f"the columns changed: the view has {attempt(db, 'TABLE v')}, the table {attempt(pg, 'TABLE copy')}, and waiting_for is {status}",
)
