"""A subscription that begins during dbt's rebuild of an unchanged model ends with 42501 at a later GRANT, though its role may read everything.

Promise: swapping a view for an identical one interrupts no reader or subscriber (P111).
Steps: "shown" has security_invoker and reads "model". Swap that for an identical view with the same grants. Subscribe to "shown", drop the old
  view with CASCADE, make "shown" again, and grant on another view, as dbt does for its next models. The control subscribes after the drop.
Expected: the next row, as on 0.4.0. Got: 42501, "permission denied for a relation that has been dropped". A regression.
Cause: while a trade is open, Trades.statedNeed binds the need to the twin, and the subscription checks that need even once the twin is gone.
"""

import os

from harness import Cluster, attempt, until, verdict

cluster = Cluster("--sources", "s", "--workers", "1", memory_mb=3000)
db = cluster.connect()
db.execute("CREATE TABLE s.t (n int PRIMARY KEY); CREATE ROLE reader LOGIN PASSWORD 'secret'")
db.execute("CREATE MATERIALIZED VIEW base AS TABLE s.t; CREATE VIEW model AS TABLE base")
SHOWN = "CREATE VIEW shown WITH (security_invoker) AS TABLE model; GRANT SELECT ON model, shown TO reader"
db.execute(SHOWN)
db.execute("""CREATE VIEW made AS TABLE base; ALTER TABLE model RENAME TO backup; ALTER TABLE made RENAME TO model;
    GRANT SELECT ON model TO reader""")
if os.environ.get("BUG_CONTROL"):
    db.execute(f"DROP VIEW backup CASCADE; {SHOWN}")
subscriber = cluster.connect(user="reader", password="secret")
subscriber.execute("DECLARE c CURSOR FOR SUBSCRIBE shown")
subscriber.execute("FETCH 1 FROM c")
if not os.environ.get("BUG_CONTROL"):
    db.execute("DROP VIEW backup CASCADE")
    db.execute(SHOWN)
db.execute("CREATE VIEW other AS SELECT 1; GRANT SELECT ON other TO reader")
db.execute("INSERT INTO s.t VALUES (7)")


def next_change():
    answer = attempt(subscriber, "FETCH 10 FROM c")
    return answer if isinstance(answer, str) else [line[-1] for line in answer if line[-1] is not None]


got = until(next_change, 20)
verdict(got == [7], f"the subscriber got {got}")
