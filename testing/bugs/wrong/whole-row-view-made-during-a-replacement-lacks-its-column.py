"""A view of whole rows lacks its input's new column for good, if it is created while the replacement of that input is under way.

Promise: P10, a view equals a recomputation of its query.
Steps, with no fault: one session begins, and replaces "items" with one more column. Another creates "feed" as to_jsonb(i) of "items".
  The first commits.
Expected: "feed" has the new column, as it does in either order of the two, or one of them gets 40001.
Got: "feed" goes on without it, while its own query has it.
Cause: Replanner.readersOfWholeRows runs only as the replacement is bound, and OutdatedViews looks for the whole rows of tables, not of views.
Control: CONTROL=1 creates "feed" before the BEGIN, and is OK.
"""

import os

from harness import Cluster, attempt, until, verdict

cluster = Cluster("--sources", "a", "--workers", "2", memory_mb=4000)
one, two = cluster.connect(1), cluster.connect(2)
QUERY = "SELECT to_jsonb(i) AS line FROM items i"
one.execute("CREATE TABLE a.t (id int PRIMARY KEY, amount int); INSERT INTO a.t VALUES (1, 100)")
one.execute("CREATE MATERIALIZED VIEW items AS SELECT id FROM a.t")
if os.environ.get("CONTROL"):
    two.execute(f"CREATE MATERIALIZED VIEW feed AS {QUERY}")
one.execute("BEGIN; CREATE OR REPLACE MATERIALIZED VIEW items AS SELECT id, amount FROM a.t")
two.execute(f"CREATE MATERIALIZED VIEW IF NOT EXISTS feed AS {QUERY}")
if str(committed := attempt(one, "COMMIT")).startswith("40001"):
    verdict(True, committed)
assert committed == [], committed
one.execute("UPDATE a.t SET amount = 101")
wanted = [({"id": 1, "amount": 101},)]
assert until(lambda: attempt(one, QUERY) == wanted, 10)
verdict(
    until(lambda: attempt(one, "TABLE feed") == wanted, 10),
    f"feed has {attempt(one, 'TABLE feed')}, and its query gives {wanted}",
)
