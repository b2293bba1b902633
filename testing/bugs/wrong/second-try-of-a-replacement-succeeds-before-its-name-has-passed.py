"""A replacement of a plain view or function that gave 40003 succeeds when it is sent again, while a gateway still shows the old one.

Promise: P110 (no statement goes by a definition that was replaced before it began). docs/guides/changing-views.md: while the controller
  can reach neither all gateways nor all shards, such a statement gives 40003.
Steps: gateway-2 and the stores reach only each other. Replace a plain view through gateway-1, and on 40003 send it again, as a migration
  tool would. Then read it through gateway-2. In the control, the second statement has another query.
Expected: 40003 again, or no old rows. Got: success, and then the old definition's rows.
Cause: a statement that changes nothing doesn't wait for Property.Passing. Enforcement catches a second try only if some role is no
  superuser, and even then its WAIT waits only for lost rights (CatalogSpread.narrowedAt).
By reading, 0.4.0 succeeds at the first try.
"""

import os

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=4000)
first, second = cluster.connect(1), cluster.connect(2)
first.execute("CREATE TABLE a.t (id int PRIMARY KEY); INSERT INTO a.t VALUES (0)")
first.execute("CREATE MATERIALIZED VIEW stored AS TABLE a.t; CREATE VIEW report AS SELECT 'old' AS which FROM stored")
second.execute("TABLE report; SET statement_timeout = '5s'")
cluster.freshet("fault", "isolate", "gateway-2", *(node["name"] for node in cluster.nodes(role="store")))
words = "new", "newer" if os.environ.get("BUG_CONTROL") else "new"
tries = [attempt(first, f"CREATE OR REPLACE VIEW report AS SELECT '{word}' AS which FROM stored") for word in words]
rows = attempt(second, "TABLE report")
verdict(
    all(tries) or rows != [("old",)],
    f"the tries gave {[answer[:5] or 'success' for answer in tries]}, and then gateway-2 gave {rows}",
)
