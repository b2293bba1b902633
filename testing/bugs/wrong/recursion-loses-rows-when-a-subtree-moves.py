"""A view with WITH RECURSIVE ... UNION loses rows, with no error, when a big subtree moves one level down.

Promise 2: "A view equals a full recomputation at its frontier."
Steps: a binary tree of 20,000 folders, and a view of those that the root reaches. One UPDATE moves folder 2 under folder 3.
Then the same for a tree that starts deeper and moves up.
Expected: all 20,000 folders, each once, as PostgreSQL and a one-off SELECT give.
Got: 19,993 after the move down. The same rows are missing each time, and 78 of 200,000. The move up was right.
Control: CONTROL=1 uses 2,000 folders, so that no round has a chunk's worth of rows. LAUNCHER names another build.
"""

import os
from collections import Counter

from harness import Cluster, Postgres, verdict

ROWS = 2000 if os.environ.get("CONTROL") else int(os.environ.get("ROWS", 20_000))
launcher = os.environ.get("LAUNCHER", "./freshet")
db, pg = (
    Cluster("--sources", "app", "--workers", "2", memory_mb=4000, launcher=launcher).connect(),
    Postgres().connect(),
)
pg.execute("CREATE SCHEMA app")
figures, right = [], True
for name, before, after in (("down", 1, 3), ("up", 3, 1)):
    query = f"""WITH RECURSIVE seen (id) AS (SELECT id FROM app.{name} WHERE parent = 0
        UNION SELECT f.id FROM app.{name} f JOIN seen s ON f.parent = s.id) SELECT id FROM seen"""
    for each in (db, pg):
        each.execute(f"CREATE TABLE app.{name} (id bigint PRIMARY KEY, parent bigint NOT NULL)")
        each.execute(
            f"INSERT INTO app.{name} SELECT i, CASE i WHEN 2 THEN {before} ELSE i / 2 END FROM generate_series(1, {ROWS}) i"
        )
    db.execute(f"CREATE MATERIALIZED VIEW moved_{name} AS {query}")
    assert Counter(db.execute(f"TABLE moved_{name}")) == Counter(pg.execute(query)), "the fill is wrong"
    for each in (db, pg):
        each.execute(f"UPDATE app.{name} SET parent = {after} WHERE id = 2")
    db.execute(f"SET freshet.min_frontier = '{db.info.parameter_status('freshet.last_commit')}'")
    shown, wanted = Counter(db.execute(f"TABLE moved_{name}")), Counter(pg.execute(query))
    assert Counter(db.execute(query)) == wanted, "the one-off query is wrong"
    right &= shown == wanted
    figures.append(
        f"moved {name}: {(wanted - shown).total()} of {wanted.total()} rows missing, {(shown - wanted).total()} too many"
    )
verdict(right, "; ".join(figures))
