"""While the controller is away, one failed migration stops all reads and writes of a table that it only read.

Promise: P89, "Writes go on without the controller"; the manual, "Without the controller every view stalls, but plain writes go on".
Steps: a migration creates a table, looks at an order, and inserts its record. Two of the controller's voters are killed.
    Its COMMIT then fails, as it must. Afterwards, insert an order, and read one.
Expected: both work. No DDL named the orders, and nothing wrote them.
Got: 57P03, "table shop.orders is being altered or dropped, and its source can't learn the outcome", until the controller is back.
Cause: JointWrites.fences fences every table that was read, before the catalog is asked. Definitions.undo can lift a fence only through the
    controller, even when the gateway knows that it never sent the commit there.
"""

import os
import time

from harness import Cluster, attempt, until, verdict

cluster = Cluster("--sources", "shop", "--workers", "2", memory_mb=4000)
session, application = cluster.connect(), cluster.connect(2)
session.execute("CREATE TABLE shop.migrations (version int PRIMARY KEY); CREATE TABLE shop.orders (id int PRIMARY KEY)")
application.execute("INSERT INTO shop.orders VALUES (1)")

session.execute("BEGIN")
session.execute("CREATE TABLE shop.refunds (id int PRIMARY KEY)")
if not os.environ.get("BUG_CONTROL"):
    session.execute("SELECT * FROM shop.orders WHERE id = 1")
session.execute("INSERT INTO shop.migrations VALUES (1)")

for voter in cluster.nodes(role="controller")[:2]:
    cluster.kill(voter)
time.sleep(3)
application.execute("INSERT INTO shop.orders VALUES (2)")
commit = attempt(session, "COMMIT")

WRITE = "INSERT INTO shop.orders VALUES (3) ON CONFLICT DO NOTHING"
until(lambda: attempt(application, WRITE) == [], 30)
write, read = attempt(application, WRITE), attempt(application, "SELECT * FROM shop.orders WHERE id = 1")
verdict(
    write == [] and read == [(1,)],
    f"the migration gave {commit}. Then a write gave {write or 'no error'}, and a read {read}",
)
