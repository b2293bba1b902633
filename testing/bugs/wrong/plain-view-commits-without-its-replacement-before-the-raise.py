"""Until the version is raised, a transaction that defines a plain view and replaces a materialized one can take effect by half, for good.

Promise: DDL commits or rolls back with its transaction (P21), and `committed` is final (P30). docs/guides/changing-views.md:
    "all of it takes effect together".
Steps: start a cluster of 0.4.0 with this release, which keeps its version. A transaction replaces a plain view and an unrelated
    materialized view. While that fills, which a lagging replica draws out, another session's replacement of it times out.
    The control's transaction also creates a schema.
Expected: both definitions or neither. Got: the status is `committed`, the plain view is new, and the materialized view stays old.
    0.4.0 has the bug too, and switching at the commit had fixed it.
Cause: before version 6, CatalogDesk.whole leaves out SwitchAtOnce for any replacement beside a DefineInlined, since gateways renew
    what is given up. They renew only the users of that plain view, and not a new query that the client has stated.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, attempt, release, until, verdict

KEPT = "CREATE OR REPLACE MATERIALIZED VIEW kept AS SELECT {} AS version, count(*) FROM a.t"
PLAIN = "CREATE OR REPLACE VIEW plain AS SELECT {} AS version"

cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=3500, launcher=release("c3e0c946"))
cluster.down()
cluster.launcher = "./freshet"
cluster.up()
db, other = cluster.connect(), cluster.connect(2)
db.execute(f"CREATE TABLE a.t (id int PRIMARY KEY); {KEPT.format(1)}; {PLAIN.format(1)}")
db.execute("TABLE kept")
for replica in cluster.nodes(role="replica"):
    cluster.freshet("fault", "lag", replica["name"], "12")
db.execute("INSERT INTO a.t VALUES (1)")

db.execute(f"BEGIN; {PLAIN.format(2)}; {KEPT.format(2)}")
if os.environ.get("BUG_CONTROL"):
    db.execute("CREATE SCHEMA more")
(xid,) = db.execute("SELECT pg_current_xact_id()::text").fetchone()
commit = ThreadPoolExecutor().submit(attempt, db, "COMMIT")
time.sleep(2)
rival = attempt(cluster.connect(2, options="-c statement_timeout=2s"), KEPT.format(3))
assert rival, "the other replacement went through"
commit.result()
cluster.freshet("fault", "heal", check=False)
VERSIONS = "SELECT plain.version, kept.version FROM plain, kept"
whole = until(lambda: attempt(other, VERSIONS) in ([(1, 1)], [(2, 2)]), 25)
status = attempt(other, f"SELECT pg_xact_status('{xid}')")
verdict(
    whole,
    f"COMMIT gave {commit.result() or 'no error'}, it is {status}, and the versions are {attempt(other, VERSIONS)}",
)
