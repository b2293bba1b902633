"""An export can't be run, because it has a form that 0.4.0 stored and that is now refused.

Promise: P107.
Steps: 0.4.0 makes views with regrole literals, and with COLLATE where PostgreSQL refuses it. This build upgrades the cluster and exports it.
    The views are dropped, and made again from the export.
Expected: the same rows each time. No release has this bug: an early version of a fix had it.
"""

import re

from harness import Cluster, attempt, release, verdict

cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=4000, launcher=release("c3e0c946"))
db = cluster.connect()
db.execute("CREATE ROLE ann")
db.execute(
    "CREATE VIEW v AS SELECT (regrole 'ann')::text AS a, 'ann'::regrole, CAST('ann' AS regrole)::text AS b,"
    " coalesce(NULL::regrole, 'ann')::text AS c"
)
db.execute("""CREATE VIEW w AS SELECT 'b' BETWEEN 'A' COLLATE "C" AND 'Z' AS d, 'b' COLLATE public."C" AS e""")
answers = [attempt(db, "SELECT * FROM v, w")]
cluster.upgrade()
cluster.freshet("versions", "--raise")
db = cluster.connect()
db.execute("CREATE SCHEMA s; CREATE VIEW x AS SELECT 's'::regnamespace, '{v,w}'::regclass[], '{ann}'::regrole[]")
db.execute("ALTER SCHEMA s RENAME TO z")
answers.append(attempt(db, "SELECT * FROM v, w"))
export = cluster.freshet("export")
db.execute("DROP VIEW x, v, w")
for statement in re.findall(r"CREATE VIEW .*?;", export, re.DOTALL):
    print(statement, attempt(db, statement))
answers.append(attempt(db, "SELECT * FROM v, w"))
named = attempt(db, "SELECT regnamespace::text FROM x")
verdict(answers == [[("ann", "ann", "ann", "ann", False, "b")]] * 3 and named == [("z",)], f"{answers} {named}")
