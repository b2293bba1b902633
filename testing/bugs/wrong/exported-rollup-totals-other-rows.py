"""An exported rollup totals other rows, or other columns, than the rollup that it was exported from.

Promise: P107, and docs/reference/definitions.md: "Each query is written so that it means what it does now, whatever has been
added, dropped or renamed since you made it. So ... an alias may get a list of columns, and 'today' becomes its date".
docs/guides/expiry.md: "Backups and exports have the rules and the rollups".
Steps: one rollup counts the rows from the time at which it was made (`at >= 'now'`). Another names its table's columns by an
alias's list, and a column that it doesn't read is then dropped. Export, and load that into an empty schema. Both get the same rows,
which expire.
Expected: the same totals, as with the third rollup, which has neither (the control).
Got: the first has lost its rows, and the second groups by the next column. Nothing gives an error, and the rows are then gone.
Cause (read): Export.writeRollupsOf prints Property.Rollup.sql as it was typed, and not through StoredQuery.checkedText as for views.
"""

import time

from harness import Cluster, attempt, until, verdict

cluster = Cluster("--sources", "a", "--workers", "2", memory_mb=3500)
db = cluster.connect(options="-c statement_timeout=60s")
db.execute("CREATE TABLE a.pings (id int PRIMARY KEY, fax text, truck int, depot int, at timestamptz)")
ROLLUPS = {
    "plain": "SELECT truck, count(*) FROM a.pings GROUP BY 1",
    "since": "SELECT truck, count(*) FROM a.pings WHERE at >= 'now' GROUP BY 1",
    "listed": "SELECT lorry, count(*) FROM a.pings AS p (id, fax, lorry) GROUP BY 1",
}
for name, query in ROLLUPS.items():
    print(name, attempt(db, f"CREATE TABLE a.{name} ON EXPIRY AS {query}"))
print(attempt(db, "ALTER TABLE a.pings DROP COLUMN fax"))
db.execute("ALTER TABLE a.pings SET (expire_by = at, expire_after = '1 second')")
time.sleep(1)
(sent,) = db.execute("SELECT now()").fetchone()


def totals():
    db.execute("INSERT INTO a.pings (id, truck, depot, at) VALUES (1, 7, 100, %s), (2, 7, 200, %s)", (sent, sent))
    assert until(lambda: attempt(db, "TABLE a.pings") == [], 60), "nothing expired"
    return {name: attempt(db, f"SELECT * FROM a.{name} ORDER BY 1") for name in ROLLUPS}


before = totals()
export = cluster.freshet("export", check=False)
if export.returncode:
    verdict("since" in export.stderr and "listed" in export.stderr, f"the export says: {export.stderr}")
db.execute("DROP TABLE a.pings CASCADE")
errors = [error for each in export.stdout.split(";\n") if isinstance(error := attempt(db, each), str)]
after = totals()
assert before["plain"] == after["plain"] == [(7, 2)], "the control failed"
verdict(
    after == before and not errors, f"the rollups had {before}, and the exported ones have {after}; errors: {errors}"
)
