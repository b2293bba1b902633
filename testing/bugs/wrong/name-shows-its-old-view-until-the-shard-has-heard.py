"""A gateway that is cut off together with a view's shard shows that view under a name that has passed to another.

Promise: P104 (a name passes to another view at one moment, through every gateway), P13 (no frontier goes back).
Steps: two shards. gateway-2 and one shard's stores reach only each other. A view on that shard is swapped for one on the other, and a
  row is added. A client reads the name through gateway-1, and then through gateway-2. The control cuts off gateway-2 alone.
Expected: once the swap has returned or been seen, the new view or an error.
Got: the old view's rows, at a frontier before the one that the client has seen.
Cause: such a gateway learns of a swap only from the old view's shard, and the swap takes effect before that shard has heard.
0.4.0 has the bug too.
"""

import os
import time

from harness import Cluster, attempt, until, verdict

cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=4500)
cluster.freshet("apply", "--shards", "2")
first, second = cluster.connect(1), cluster.connect(2)
first.execute("CREATE TABLE a.t (id int PRIMARY KEY); INSERT INTO a.t VALUES (0)")


def read(connection, name):
    return attempt(connection, f"TABLE {name}"), connection.info.parameter_status("freshet.frontier")


for name in "report", "next":
    first.execute(f"CREATE MATERIALIZED VIEW {name} AS SELECT '{name}' AS which, count(*) FROM a.t")
    read(second, name)
stores = sorted(node["name"] for node in cluster.nodes(role="store"))
second.execute("SET statement_timeout = '3s'")
first.execute("SET statement_timeout = '10s'")
cluster.freshet("fault", "isolate", "gateway-2", *([] if os.environ.get("BUG_CONTROL") else stores[:3]))
swap = attempt(first, "ALTER MATERIALIZED VIEW report RENAME TO aside; ALTER MATERIALIZED VIEW next RENAME TO report")
first.execute("INSERT INTO a.t VALUES (1)")
time.sleep(2)
earlier = read(first, "report")
if isinstance(swap, str):
    assert swap.startswith("40003") and not os.environ.get("BUG_CONTROL"), swap
else:
    assert earlier[0][0][0] == "next", earlier
later = read(second, "report")
has_passed = not isinstance(swap, str) or earlier[0][0][0] == "next"
if has_passed and later[0][0][0] == "report":
    verdict(False, f"gateway-1 gave {earlier}, and then gateway-2 gave {later}")
cluster.freshet("fault", "heal")
healed = until(lambda: [read(each, "report")[0] for each in (first, second)] == [[("next", 2)]] * 2, 60)
verdict(
    healed, f"the swap gave {swap}, the gateways gave {earlier} and {later}, and the new view after the cut: {healed}"
)
