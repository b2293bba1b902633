"""A materialized view keeps reading a column that its function's quoted body once gained, and no longer sees.

Promise: a view equals its query (P10), whose answer is PostgreSQL's (P71).
Steps: a quoted body has a parameter rate, and a view calls it. Its table gains a column rate, which the body then means instead.
    In PostgreSQL that column is renamed away. In a built-in source a second new column makes the body go back to its first columns.
    The control adds the column under its last name, and both built-in ones at once.
Expected: the views give 1 again, as their queries do. Got: they stay at 7. 0.4.0 does not have this bug.
Cause: QuotedBodies.readAlteredTable compares only the columns' places, and not their names. Replanner.withOtherRows drops a new plan that
    equals the one without new columns, though the stored plan may have been made with some.
"""

import os

from harness import Cluster, Postgres, attempt, follow, until, verdict

control = os.environ.get("BUG_CONTROL")
pg = Postgres()
app = pg.connect()
app.execute("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1); CREATE PUBLICATION p FOR TABLE t")
db = Cluster("--sources", "a", "--workers", "1", memory_mb=4000).connect()
follow(db, "s", pg)
db.execute("CREATE TABLE a.t (id int PRIMARY KEY); INSERT INTO a.t VALUES (1)")
for name, tables in ("followed", "s.t"), ("own", "a.t, (VALUES (1)) q (n) WHERE n = 1"):
    db.execute(f"CREATE FUNCTION {name}(rate int) RETURNS int LANGUAGE sql STABLE AS 'SELECT rate FROM {tables}'")
    db.execute(f"CREATE MATERIALIZED VIEW {name} AS SELECT {name}(1)")


def views():
    return attempt(db, "SELECT * FROM followed, own")


if control:
    app.execute("ALTER TABLE t ADD fee int DEFAULT 7")
    db.execute("ALTER TABLE a.t ADD rate int DEFAULT 7, ADD n int")
else:
    app.execute("ALTER TABLE t ADD rate int DEFAULT 7")
    db.execute("ALTER TABLE a.t ADD rate int DEFAULT 7")
    until(lambda: views() == [(7, 7)], 30)
    app.execute("ALTER TABLE t RENAME rate TO fee")
    db.execute("ALTER TABLE a.t ADD n int")
assert until(lambda: attempt(db, "SELECT fee FROM s.t") == [(7,)], 60)
queries = attempt(db, "SELECT followed(1), own(1)")
verdict(until(lambda: views() == queries, 20), f"the queries give {queries}, and their views {views()}")
