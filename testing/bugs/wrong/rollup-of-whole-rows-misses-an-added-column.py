"""A rollup that uses its table's whole rows goes on without a column that is added, and its export silently totals something else.

Promise: docs/guides/expiry.md: a rollup "takes the totals of each row as it expires", so a view over both tables "doesn't change when pings
  expire". P107 and docs/reference/definitions.md: an exported query "means what it does now", or the command "names it and fails".
Steps: one client and no fault. A rollup counts the pings whose `to_jsonb(p)` has no null, and a view adds those that have yet to expire. The table
  gains a column, and gets a ping that has it and two that don't. They expire. Then the schema is exported and loaded, and gets the same pings.
  In the control, the table has the column from the start.
Expected: 1 complete ping before the expiry, after it, and after the load. Or the ALTER TABLE is refused, as DROP COLUMN is.
Got: the view goes from 1 to 3 as the pings expire. The export succeeds, and the loaded rollup counts 1.
Cause (read): `Property.Rollup` keeps the expressions that were bound at its making, and nothing plans it again, as a view of whole rows is.
  `StoredQuery.checkedText` compares two fresh bindings, both with the new column, and never the stored expressions.
"""

import time

from harness import Cluster, attempt, until, verdict

cluster = Cluster("--sources", "a", "--workers", "2", memory_mb=2500)
db = cluster.connect()
COMPLETE = (
    "SELECT truck, count(*) FILTER (WHERE jsonb_strip_nulls(to_jsonb(p)) = to_jsonb(p)) AS n FROM a.pings p GROUP BY 1"
)


def totals():
    """The view's count of complete pings, before they expire and after."""
    db.execute("ALTER TABLE a.pings RESET (expire_by, expire_after)")
    db.execute(
        "INSERT INTO a.pings VALUES (1, 7, '2020-01-01', 5), (2, 7, '2020-01-01', NULL), (3, 7, '2020-01-01', NULL)"
    )
    time.sleep(3)
    before = until(lambda: db.execute("SELECT n FROM complete").fetchone(), 30)[0]
    db.execute("ALTER TABLE a.pings SET (expire_by = at, expire_after = '1 day')")
    assert until(lambda: attempt(db, "TABLE a.pings") == [], 60), "nothing expired"
    time.sleep(3)
    return int(before), int(db.execute("SELECT n FROM complete").fetchone()[0])


def trial(added_later):
    km = "" if added_later else ", km int"
    db.execute(f"CREATE TABLE a.pings (id int PRIMARY KEY, truck int, at timestamptz{km})")
    db.execute(f"CREATE TABLE a.past ON EXPIRY AS {COMPLETE}")
    db.execute(
        f"CREATE MATERIALIZED VIEW complete AS SELECT truck, sum(n) AS n FROM (TABLE a.past UNION ALL {COMPLETE}) q GROUP BY 1"
    )
    if added_later and isinstance(refusal := attempt(db, "ALTER TABLE a.pings ADD COLUMN km int"), str):
        verdict("past" in refusal, refusal)
    here = totals()
    export = cluster.freshet("export", check=False)
    db.execute("DROP TABLE a.pings CASCADE")
    if export.returncode:
        return here, None
    for statement in export.stdout.split(";\n"):
        db.execute(statement)
    loaded = totals()
    db.execute("DROP TABLE a.pings CASCADE")
    return here, loaded


control = trial(False)
assert control == ((1, 1), (1, 1)), f"the control failed: {control}"
here, loaded = trial(True)
verdict(
    here == (1, 1) and loaded in (here, None),
    f"before and after the expiry, the view counted {here} complete pings, and the exported one {loaded}",
)
