"""A transaction that is open while its table's column list or row filter is changed leaves wrong rows for good: a null for a value, or a row that the filter excludes.

Promise: after any upstream DDL a view is right or fails (P69), and a publication's row filters and column lists are kept to (P220).
Steps: follow a primary alone. One table is published with a column list, and one whole. A transaction inserts into both. `ALTER PUBLICATION ... SET
  TABLE`, which doesn't wait for it, publishes all columns of the first, and gives the second a filter. A few seconds later the transaction commits.
  In the control the transaction commits just before the ALTER.
Expected: PostgreSQL's value in the new column, and no row that the filter excludes. Got: a null, and the excluded row, while the source is `streaming`.
Cause (read): PostgreSQL sends each change by the catalog of its own time. The table is copied afresh, but `Followed.takes` and `CopyJob.admits` go by
  the position of the commit, so the new copy takes these changes in their old form, and "the stream wins" over the chunk that has the right row.
  `Senders.namesNow` takes the shorter row for one from before an ADD COLUMN, and fills in a null.
"""

import time

from harness import Cluster, Postgres, attempt, follow, until, verdict, wal_position

server = Postgres()
up = server.connect()
for run in "control", "spanned":
    up.execute(
        f"CREATE TABLE {run}_wider (id int PRIMARY KEY, v int, w int); CREATE TABLE {run}_fewer (id int PRIMARY KEY)"
    )
BEFORE = "{0}_wider (id, v), {0}_fewer"
AFTER = "{0}_wider, {0}_fewer WHERE (id < 10)"
up.execute(f"CREATE PUBLICATION p FOR TABLE {BEFORE.format('control')}, {BEFORE.format('spanned')}")
db = Cluster("--sources", "", "--workers", "1", memory_mb=4000).connect(options="-c statement_timeout=90s")
follow(db, "s", server)
assert attempt(db, "TABLE s.control_fewer") == []


def change(run, tables):
    writer = server.connect()
    writer.execute(f"BEGIN; INSERT INTO {run}_wider VALUES (1, 2, 3); INSERT INTO {run}_fewer VALUES (1), (30)")
    if run == "control":
        writer.execute("COMMIT; BEGIN")
    up.execute(f"ALTER PUBLICATION p SET TABLE {tables}")
    time.sleep(8)
    writer.execute("COMMIT")
    db.execute(f"SET freshet.min_frontier = 's:{wal_position(up)}'")
    view = f"CREATE MATERIALIZED VIEW {run} AS SELECT w, (SELECT max(id) FROM s.{run}_fewer) FROM s.{run}_wider"
    assert until(lambda: attempt(db, view) == [], 60), "the column never came"
    return db.execute(f"TABLE {run}").fetchall()


control = change("control", f"{AFTER.format('control')}, {BEFORE.format('spanned')}")
assert control == [(3, 1)], f"the control has {control}"
rows = change("spanned", f"{AFTER.format('control')}, {AFTER.format('spanned')}")
state = attempt(db, "SELECT state, waiting_for FROM freshet.sources")
verdict(
    rows == [(3, 1)],
    f"the new column's value and the highest id within the filter are [(3, 1)], and the view has {rows}; the source is {state}",
)
