"""A name's frontier and rows go back, if it is swapped while its own view still waits for a source to fill from.

Promise: a view's frontier never moves backward (B3, P13), and nor does a name's in a swap (P104).
Steps: pause source b, commit to a, and read that in two views of a. Make each read b too: one is dropped and made again, and a migration
    replaces the other. Neither can fill. Swap older joins of a and b in for them. The control swaps nothing.
Expected: the commit that was shown, or a wait until b is back.
Got: the row from before the commit, at an earlier position of a. It was not run on 0.4.0, whose names go back in any such swap.
Cause: FormerNames.settle sees that the name read both sources already, and takes its frontier to have stood still with them.
    That view never published one. outer-plain-view-goes-back-when-both-are-replaced.py has the same cause.
"""

import os
import time

from harness import Cluster, attempt, until, verdict

JOIN = "SELECT id, x.v FROM a.t x JOIN b.t y USING (id)"
NAMES = "remade", "migrated"

cluster = Cluster("--sources", "a,b", "--workers", "1", memory_mb=4000)
db = cluster.connect()
for source in "ab":
    db.execute(f"CREATE TABLE {source}.t (id int PRIMARY KEY, v int); INSERT INTO {source}.t VALUES (1, 1)")
for name in NAMES:
    db.execute(f"CREATE MATERIALIZED VIEW {name} AS TABLE a.t; CREATE MATERIALIZED VIEW {name}_next AS {JOIN}")
    db.execute(f"SELECT FROM {name}, {name}_next")
for node in cluster.nodes(source="b"):
    cluster.pause(node)
time.sleep(2)
db.execute("UPDATE a.t SET v = 2")
assert until(lambda: all(attempt(db, f"SELECT v FROM {name}") == [(2,)] for name in NAMES), 30), "it was never shown"

db.execute("DROP MATERIALIZED VIEW remade")
db.execute(f"CREATE MATERIALIZED VIEW remade AS {JOIN} WHERE id > 0")
db.execute(
    "CREATE TABLE a.more (id int PRIMARY KEY, v int);"
    f"CREATE OR REPLACE MATERIALIZED VIEW migrated AS {JOIN} UNION ALL TABLE a.more"
)
if not os.environ.get("BUG_CONTROL"):
    for name in NAMES:
        db.execute(f"ALTER TABLE {name} RENAME TO {name}_old; ALTER TABLE {name}_next RENAME TO {name}")
db.execute("SET statement_timeout = '4s'")
got = {name: attempt(db, f"SELECT v FROM {name}") for name in NAMES}
verdict(all(rows == [(2,)] or rows[:5] == "57014" for rows in got.values()), f"v was 2, and then {got}")
