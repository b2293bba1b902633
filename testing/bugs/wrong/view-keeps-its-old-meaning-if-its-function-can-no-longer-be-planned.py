"""A materialized view keeps its earlier meaning, in silence, if an added column makes its function one that is refused.

Promise: docs/guides/definitions.md, a body that is a string "sees the columns that its tables and views gain later",
  and a materialized view "whose meaning this changes is computed again". P72: what can't be answered is refused.
Steps: a body uses its parameter as a percentile's fraction. A built-in table gains a column of that name.
Expected: the view gives 2, as PostgreSQL does, or fails, as it would over a followed table.
Got: a call of the function gives 0A000, but the view goes on giving 1, and waits for nothing.
Cause: Replanner.withOtherRows drops a new plan that has a failure, and keeps the old one.
Control: BUG_CONTROL=1 has a body that can be planned with the column.
"""

import os

from harness import Cluster, attempt, until, verdict

VALUE = "min(k.id) + share" if os.environ.get("BUG_CONTROL") else "percentile_cont(share) WITHIN GROUP (ORDER BY k.id)"
db = Cluster("--sources", "s", "--workers", "1", memory_mb=4000).connect()
db.execute("CREATE TABLE s.k (id int PRIMARY KEY); INSERT INTO s.k VALUES (1), (2)")
db.execute("CREATE TABLE s.t (id int PRIMARY KEY); INSERT INTO s.t VALUES (1)")
body = f"SELECT max((SELECT {VALUE} FROM s.k)) FROM s.t"
db.execute(f"CREATE FUNCTION cut(share float8) RETURNS float8 LANGUAGE sql STABLE AS '{body}'")
db.execute("CREATE MATERIALIZED VIEW v AS SELECT cut(0)")
assert attempt(db, "TABLE v") == [(1,)]
db.execute("ALTER TABLE s.t ADD share float8 DEFAULT 1")
follows = until(lambda: (rows := attempt(db, "TABLE v")) == [(2,)] or isinstance(rows, str), 40)
answers = [attempt(db, each) for each in ("TABLE v", "SELECT cut(0)", "SELECT waiting_for FROM freshet.views")]
verdict(follows, "the view gives {}, its query {}, and it waits for {}".format(*answers))
