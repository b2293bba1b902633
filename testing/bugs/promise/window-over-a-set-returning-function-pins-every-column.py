"""A view with a window over a set-returning function stops any column of its input view from being dropped or retyped.

Promise (docs/guides/changing-views.md): a replacement fails only if "a dependent uses a column that is gone". "A column that a view names but
  never needs doesn't count."
Steps: v is SELECT id, n, lag(n) OVER (ORDER BY id, n) FROM w, generate_series(1, g) n. Replace w without its column "note", which v
  never names, or with another type for it.
Expected: both work, as in the release.
Got: 2BP01 and 0A000. No fault is needed.
Cause: Orders.rowByRow orders by every column of an input without a key, and ColumnUse now counts those sort keys.
Control: CONTROL=1 leaves out the window, and is OK.
"""

import os

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=3000)
db = cluster.connect()
window = "" if os.environ.get("CONTROL") else ", lag(n) OVER (ORDER BY id, n)"
db.execute("CREATE TABLE a.t (id int PRIMARY KEY, g int, note int); INSERT INTO a.t VALUES (1, 2, 0), (2, 1, 0)")
db.execute("CREATE MATERIALIZED VIEW w AS SELECT id, g, note FROM a.t")
db.execute(f"CREATE MATERIALIZED VIEW v AS SELECT id, n {window} FROM w, generate_series(1, g) n")
answers = [
    attempt(db, f"CREATE OR REPLACE MATERIALIZED VIEW w AS SELECT {columns} FROM a.t")
    for columns in ("id, g, note::text", "id, g")
]
verdict(answers == [[], []], answers)
