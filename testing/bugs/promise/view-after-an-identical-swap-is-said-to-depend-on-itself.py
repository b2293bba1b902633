"""After an identical swap, the new view can't be made to read a dependent of the old one.

Promise: in a swap, dependents stay with the view and not with the name (P104). Plain views work as in PostgreSQL (P72).
Steps: `report` reads `items`. Swap an identical view in for `items`, and replace that by a query of `report`.
    The control's new view has another text.
Expected: it is replaced, as in PostgreSQL, since `report` reads `items_old`.
Got: 42P17, "items would depend on itself". 0.4.0 has the bug too.
Likely cause: the cycle is found while the statement is first bound, before Trades.beforeBuilding has traded the two back.
"""

import os

from harness import Cluster, attempt, verdict

db = Cluster("--sources", "a", "--workers", "1", memory_mb=4000).connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY)")
db.execute("CREATE VIEW items AS SELECT id FROM a.t; CREATE VIEW report AS SELECT id FROM items")
more = " WHERE id > 0" if os.environ.get("BUG_CONTROL") else ""
db.execute(
    f"CREATE VIEW items_new AS SELECT id FROM a.t{more};"
    "ALTER VIEW items RENAME TO items_old; ALTER VIEW items_new RENAME TO items"
)
got = attempt(db, "CREATE OR REPLACE VIEW items AS SELECT id FROM report")
verdict(got == [], got)
