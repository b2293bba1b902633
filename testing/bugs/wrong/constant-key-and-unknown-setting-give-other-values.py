"""An expression of a constant grouping key has a value over no rows, and a setting that only PostgreSQL has is NULL.

Promise: P71.
Steps: group an empty table by ROLLUP (abs(1)). Ask for current_setting('wal_level', true).
Expected: abs(1) + 1 is NULL, as in PostgreSQL. The setting has a value or gives 0A000, and a name that nobody has is NULL.
Got: 2, and NULL for both names.
"""

from harness import Cluster, Postgres, attempt, verdict

ROLLUP = "SELECT abs(1), abs(1) + 1 FROM a.t GROUP BY ROLLUP (abs(1))"
db, pg = Cluster("--sources", "a", "--workers", "1", memory_mb=4000).connect(), Postgres().connect()
pg.execute("CREATE SCHEMA a")
for each in (db, pg):
    each.execute("CREATE TABLE a.t (id int PRIMARY KEY)")
got, expected = attempt(db, ROLLUP), attempt(pg, ROLLUP)
known, unknown = (attempt(db, f"SELECT current_setting('{name}', true)") for name in ("wal_level", "wal_leve"))
verdict(
    got == expected and known != [(None,)] and unknown == [(None,)],
    f"{got}, and in PostgreSQL {expected}; the settings give {known} and {unknown}",
)
