"""A subscriber of a name that has passed to another view is told that it "has been dropped", if the old view is dropped soon after.

Promise: when a name passes to another view, subscribers of the name get 72000 (P104).
Steps: subscribe to v through gateway 2, and pause that for a second. Swap a new view in, and then drop the old one under its
    new name, as dbt does. The control keeps the old view.
Expected: 72000, on which a subscriber comes back. The name never stood for nothing.
Got: 42P01, 'view "v" has been dropped', on which it gives up. A busy gateway did the same with no pause. Not tried on 0.4.0.
Cause: the store's news of the drop arrives ahead of the catalog's news of the swap. Feed.isBoundToWhatIsGone waits for the catalog
    only if the subscription has given no line.
"""

import os
import time

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=3500)
gateway, db = cluster.nodes(name="gateway-2")[0], cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY); INSERT INTO a.t VALUES (1)")
db.execute("CREATE MATERIALIZED VIEW v AS SELECT 0 AS version FROM a.t")


def ending(n):
    db.execute(f"CREATE MATERIALIZED VIEW next AS SELECT {n} AS version FROM a.t")
    db.execute("SELECT * FROM next")
    subscriber = cluster.connect(2)
    subscriber.execute("DECLARE c CURSOR FOR SUBSCRIBE v")
    subscriber.execute("FETCH 10 FROM c")
    cluster.pause(gateway)
    db.execute(f"ALTER MATERIALIZED VIEW v RENAME TO old_{n}; ALTER MATERIALIZED VIEW next RENAME TO v")
    if not os.environ.get("BUG_CONTROL"):
        db.execute(f"DROP MATERIALIZED VIEW old_{n}")
    time.sleep(n % 2)
    cluster.resume(gateway)
    while not isinstance(got := attempt(subscriber, "FETCH 10 FROM c"), str):
        pass
    return got[:5]


endings = [ending(n) for n in range(1, 11)]
verdict(set(endings) == {"72000"}, f"the subscriptions ended with {endings}")
