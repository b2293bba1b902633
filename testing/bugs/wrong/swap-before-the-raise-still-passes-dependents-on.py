"""After an identical swap from before the raise, the old view's dependents are still dropped with the new view, or changed by it.

Promise: P104 (dependents stay with the view); docs/guides/changing-views.md, which for such a swap forbids only replacing.
Steps: start a cluster of 0.4.0 with 0.4.1. Swap two views for copies, and keep the old ones, which have dependents. Swap the second
  once more, and drop its middle version. Upgrade. Drop the first name with CASCADE, and replace the second.
  The control raises the version before the swaps.
Expected: a refusal, or both dependents keep the old views' rows. Got: the first is dropped, and the second has the new query's rows.
Cause: Sparing.refuseReplacingTraded looks at no drop. And it knows of a trade by the dependents' Spared marks, which name only the last twin.
By reading, 0.4.0 has the bug too.
"""

import os

from harness import Cluster, attempt, release, verdict

cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=4000, launcher=release("c3e0c946"))
cluster.upgrade(release("1f468dc9"))
if os.environ.get("BUG_CONTROL"):
    cluster.freshet("versions", "--raise")
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY, v int); INSERT INTO a.t VALUES (1, 1)")
for n in 1, 2:
    db.execute(f"CREATE MATERIALIZED VIEW live{n} AS SELECT v FROM a.t")
    db.execute(f"CREATE MATERIALIZED VIEW above{n} AS TABLE live{n}")
    db.execute(f"""CREATE MATERIALIZED VIEW twin{n} AS SELECT v FROM a.t;
        ALTER TABLE live{n} RENAME TO aside{n}; ALTER TABLE twin{n} RENAME TO live{n}""")
db.execute("""CREATE MATERIALIZED VIEW third AS SELECT v FROM a.t;
    ALTER TABLE live2 RENAME TO middle; ALTER TABLE third RENAME TO live2""")
db.execute("DROP MATERIALIZED VIEW middle")
cluster.upgrade()
cluster.freshet("versions", "--raise")
db = cluster.connect()
answers = [
    attempt(db, "DROP MATERIALIZED VIEW live1 CASCADE"),
    attempt(db, "CREATE OR REPLACE MATERIALIZED VIEW live2 AS SELECT -v AS v FROM a.t"),
]
old, dependents = ([attempt(db, f"TABLE {name}{n}") for n in (1, 2)] for name in ("aside", "above"))
verdict(old == dependents, f"the statements gave {answers}, the old views {old}, and their dependents {dependents}")
