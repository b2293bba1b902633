"""Until the version is raised, one model's identical swap makes the rebuild of an unrelated model fail, if that had the same query.

Promise: P165 (dbt works); docs/guides/changing-views.md refuses only to replace or drop the swap's own two views.
Steps: start a cluster of 0.4.0 with this release. The schemas dev and prod have the same model, each with a dependent. Swap prod's for
  a copy, and keep the old one for now. Rebuild dev's with another query, as dbt does. In the control, the two models differ.
Expected: dev's old view is dropped. Got: 55000, which names prod's view, and the same after the raise.
Cause: FinalTrades.partnersOf takes every view that is like the twin, and has any dependent, for its partner.
  0.4.0 doesn't have the bug (RELEASE=1).
"""

import os

from harness import Cluster, attempt, release, verdict

cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=3500, launcher=release("c3e0c946"))
if not os.environ.get("RELEASE"):
    cluster.down()
    cluster.launcher = "./freshet"
    cluster.up()
db = cluster.connect()
db.execute("CREATE TABLE a.t (n int PRIMARY KEY)")
QUERY = "SELECT n FROM a.t"
for schema, query in ("prod", QUERY), ("dev", QUERY + (" WHERE n > 0" if os.environ.get("BUG_CONTROL") else "")):
    db.execute(f"CREATE SCHEMA {schema}; CREATE VIEW {schema}.model AS {query}")
    db.execute(f"CREATE VIEW {schema}.report AS TABLE {schema}.model")
for schema, query in ("prod", QUERY), ("dev", QUERY + " WHERE n > 1"):
    db.execute(f"""CREATE VIEW {schema}.tmp AS {query};
        ALTER TABLE {schema}.model RENAME TO backup; ALTER TABLE {schema}.tmp RENAME TO model""")
answers = [attempt(db, "DROP VIEW IF EXISTS dev.backup CASCADE")]
if answers[0]:
    cluster.freshet("versions", "--raise")
    answers.append(attempt(db, "DROP VIEW IF EXISTS dev.backup CASCADE"))
verdict(not any(answers), f"the drop gave {answers}")
