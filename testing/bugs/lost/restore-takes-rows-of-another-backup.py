"""`restore --new-history` refuses a backup whose files don't belong together.

Promise: docs/operations/backups.md: a backup holds "every table at one real moment". Promise 3.
Steps: back up; commit an order and then its shipment; back up again. A copy of the second backup over the first is cut short, so that only
shipments.rows.gz is new. Restore that folder.
Expected: a refusal, as for a file that is damaged.
Got: it is restored without a word, and a view shows a shipment that has no order. Nothing ties a file of rows to its manifest.
"""

import shutil

from harness import SCRATCH, Cluster, attempt, verdict

cluster = Cluster("--sources", "orders,shipments", "--workers", "2")
db = cluster.connect()
db.execute("CREATE TABLE orders.t (id int PRIMARY KEY)")
db.execute("CREATE TABLE shipments.t (id int PRIMARY KEY)")
db.execute("CREATE MATERIALIZED VIEW orphans AS SELECT id FROM shipments.t EXCEPT SELECT id FROM orders.t")
cluster.freshet("backup", "--to", str(SCRATCH / "monday"))
db.execute("INSERT INTO orders.t VALUES (1)")
db.execute("INSERT INTO shipments.t VALUES (1)")
cluster.freshet("backup", "--to", str(SCRATCH / "tuesday"))
cluster.down()
shutil.copy(SCRATCH / "tuesday" / "shipments.rows.gz", SCRATCH / "monday")
cluster.dir = SCRATCH / "restored"
restore = cluster.freshet("restore", "--from", str(SCRATCH / "monday"), "--new-history", check=False)
if restore.returncode:
    verdict(True, restore.stderr.strip())
rows = attempt(cluster.connect(), "SELECT * FROM orphans")
verdict(rows == [], f"the restore succeeded, and shipments without an order are {rows}")
