"""A sink never ends its first load in a database that has a transaction_timeout.

Promise: docs/guides/sinks.md, "The sink needs PostgreSQL 15 or later, and a role with CREATE on the table's schema".
Steps: the database limits transactions to half a second, which stands for a longer limit and a bigger view. The view has 400,000 rows.
Expected: the table fills, as it does under a statement_timeout, and as a source's copy does under both.
Got: the server ends each attempt at 99%, and the sink loads all rows again, for ever.
Cause: TargetConnection.SETTINGS switches statement_timeout off, and not transaction_timeout, which came with PostgreSQL 17.
  The source's Sessions.SETTINGS has both.
Control: BUG_CONTROL=1 sets statement_timeout instead.
"""

import os

from harness import Cluster, Postgres, attempt, until, verdict

ROWS = 400_000
server, db = Postgres(), Cluster("--sources", "s", "--workers", "1", memory_mb=4000).connect()
target = server.connect()
limit = "statement_timeout" if os.environ.get("BUG_CONTROL") else "transaction_timeout"
target.execute(f"ALTER DATABASE postgres SET {limit} = '500ms'")
db.execute("CREATE TABLE s.parcels (id int PRIMARY KEY, label text)")
db.execute(f"INSERT INTO s.parcels SELECT n, md5(n::text) FROM generate_series(1, {ROWS}) n")
db.execute("CREATE MATERIALIZED VIEW parcels AS TABLE s.parcels")
db.execute(f"CREATE SINK copy FROM parcels INTO POSTGRES (url '{server.url}', table 'parcels', key (id))")
reasons = set()


def is_loaded():
    reasons.update(
        reason for (reason,) in db.execute("SELECT waiting_for FROM freshet.sinks WHERE waiting_for LIKE '%refuses%'")
    )
    return attempt(target, "SELECT count(*) FROM parcels") == [(ROWS,)]


verdict(until(is_loaded, 60), f"the sink has waited for {reasons or 'no refusal'}")
