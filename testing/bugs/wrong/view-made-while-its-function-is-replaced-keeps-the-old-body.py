"""A view that is made while a function's replacement is uncommitted shows the old body after that has committed.

Promise (P10, P105): a view equals its query, and DDL commits only if what it read is unchanged.
Steps: a block replaces a function. Another session makes a view that calls it. The block commits, and reads both. The control makes the view first.
Expected: 40001 at the commit, or equal values. Got: the old body's value, until the gateways have planned the view again.
Cause: a replacement takes along only the users that there are when it is bound, and nothing checked those at the commit.
"""

import os

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=4000)
db, other = cluster.connect(), cluster.connect(2)
db.execute("CREATE TABLE a.t (id int PRIMARY KEY); INSERT INTO a.t VALUES (1)")
db.execute("CREATE FUNCTION f(n int) RETURNS int RETURN n")
steps = [
    (db, "BEGIN; CREATE OR REPLACE FUNCTION f(n int) RETURNS int RETURN 10 * n"),
    (other, "CREATE MATERIALIZED VIEW v AS SELECT id, f(id) AS kept FROM a.t"),
]
for connection, sql in reversed(steps) if os.environ.get("BUG_CONTROL") else steps:
    connection.execute(sql)
other.execute("TABLE v")
commit = attempt(db, "COMMIT")
[(kept, computed)] = db.execute("SELECT kept, f(id) FROM v").fetchall()
verdict(
    kept == computed, f"the commit gave {commit or 'no error'}; the view has {kept}, and its query gives {computed}"
)
