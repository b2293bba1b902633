"""An exported function gives other rows once its table has gained a column with a parameter's name.

Promise: docs/guides/definitions.md says that the exported statements make the definitions again.
Steps: make a function of `region` over a table, and add a column `region`. Export, drop the function, and run its statement.
Expected: it counts 1 row, as before, or the statement is refused. Got: 0, since the name now means the column.
"""

from harness import Cluster, attempt, verdict

db = Cluster("--sources", "a", "--workers", "1", memory_mb=4000).connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY, area text); INSERT INTO a.t VALUES (1, 'north')")
db.execute(
    "CREATE FUNCTION f(region text) RETURNS bigint LANGUAGE sql RETURN (SELECT count(*) FROM a.t WHERE area = region)"
)
attempt(db, "ALTER TABLE a.t ADD region text")
assert attempt(db, "SELECT f('north')") == [(1,)]
(statement,) = db.execute("SELECT statement FROM freshet.definitions WHERE statement ~ '^CREATE FUNCTION'").fetchone()
db.execute("DROP FUNCTION f")
got = attempt(db, statement) or attempt(db, "SELECT f('north')")
verdict(got == [(1,)] or isinstance(got, str), f"the exported function gives {got}")
