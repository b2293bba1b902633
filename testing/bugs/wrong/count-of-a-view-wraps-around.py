"""count(*) of a whole view wraps around in silence, if its rows' copies add up to over 2^63 - 1.

Promise 6, and the limits: each row of a view may have 2^63 - 1 copies, and a request past a limit gets 54000.
Steps: joins of two equal rows make a view with three rows of 2^62 copies each. Count it, with and without a condition that is always true.
Expected: 54000 for both, since no bigint has the answer.
Got: 54000 with the condition, and -4611686018427387904 without.
Cause: AccessPath.Total answers from the runs' totals, which PlacedRows and Query.compute add up with no check for overflow.

With BUG_CONTROL=1 the view has one such row.
"""

import os

from harness import Cluster, attempt, verdict

rows = 1 if os.environ.get("BUG_CONTROL") else 3
db = Cluster("--sources", "a", "--workers", "2").connect()
db.execute("SET statement_timeout = '90s'")
db.execute("CREATE TABLE a.t (id int PRIMARY KEY, k int)")
db.execute("INSERT INTO a.t VALUES (1, 1), (2, 1)")
db.execute("CREATE MATERIALIZED VIEW m0 AS SELECT k FROM a.t")
for n in range(1, 6):
    db.execute(f"CREATE MATERIALIZED VIEW m{n} AS SELECT k FROM m{n - 1} x JOIN m{n - 1} y USING (k)")
db.execute(f"CREATE MATERIALIZED VIEW huge AS SELECT g FROM m5, m4, m3, m2, m1, generate_series(1, {rows}) g")
assert db.execute("SELECT count(*) FROM huge WHERE g = 1").fetchall() == [(2**62,)]
scanned = attempt(db, "SELECT count(*) FROM huge WHERE g > 0")
whole = attempt(db, "SELECT count(*) FROM huge")
verdict(whole == [(rows * 2**62,)] or whole[:5] in ("54000", "22003"), f"whole: {whole}; with a condition: {scanned}")
