"""After two identical swaps under 0.4.0, replacing the last view changes what was made on the first.

Promise: P104 (dependents stay with the view).
Steps: under 0.4.0, swap a view that has a dependent for a copy, twice. Drop the middle one. Upgrade, and replace the last.
  The control upgrades before the swaps, though without the raise.
Expected: a refusal, or the dependent keeps the first view's rows. Got: it has the new query's.
Cause: 0.4.0 notes a swap only in the dependents' marks, and the second overwrites them. The first view is then like any other with that query.
"""

import os

from harness import Cluster, attempt, release, verdict

cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=3500, launcher=release("c3e0c946"))


def upgrade():
    cluster.upgrade()
    return cluster.connect()


db = upgrade() if os.environ.get("BUG_CONTROL") else cluster.connect()
db.execute("CREATE TABLE a.t (n int PRIMARY KEY); INSERT INTO a.t VALUES (1)")
db.execute("CREATE VIEW live AS TABLE a.t; CREATE VIEW report AS TABLE live")
for aside in "oldest", "middle":
    db.execute(f"CREATE VIEW twin AS TABLE a.t; ALTER VIEW live RENAME TO {aside}; ALTER VIEW twin RENAME TO live")
db.execute("DROP VIEW middle")
db = upgrade()
cluster.freshet("versions", "--raise")
replaced = attempt(db, "CREATE OR REPLACE VIEW live AS SELECT -n AS n FROM a.t")
old, report = (attempt(db, f"TABLE {name}") for name in ("oldest", "report"))
verdict(
    old == report, f"the replacement gave {replaced or 'no error'}, the first view {old}, and its dependent {report}"
)
