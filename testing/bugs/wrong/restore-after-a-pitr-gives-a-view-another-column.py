"""When PostgreSQL and Freshet are both restored, a view shows another column under its column's name.

Promise: P69 (right or fails with 55000); docs/operations/backups.md: "a restored cluster takes a new snapshot".
Steps: PostgreSQL's files are copied. A migration adds orders.discount, and the label 'refunded'. Views use them, and Freshet is backed up. PostgreSQL is restored from
  its copy, and migrations run again in another order: tax and 'disputed' first, then discount and 'refunded'. Then `restore --new-history`.
Expected: the views show discount, and the refunded orders, or fail. Got: one shows tax, and the other the disputed orders, with no error.
With CONTROL set, the migrations run in the first order.
"""

import os
import shutil
import subprocess
import time

from harness import SCRATCH, Cluster, Postgres, attempt, follow, until, verdict

DISCOUNT = "ALTER TABLE orders ADD discount int DEFAULT 5; ALTER TYPE status ADD VALUE 'refunded'"
TAX = "ALTER TABLE orders ADD tax int DEFAULT 19; ALTER TYPE status ADD VALUE 'disputed'"
pg = Postgres()
pg.connect().execute("""CREATE TYPE status AS ENUM ('paid'); CREATE TABLE orders (id int PRIMARY KEY, status status);
    INSERT INTO orders VALUES (1, 'paid'); CREATE PUBLICATION p FOR ALL TABLES""")
pg.stop()
subprocess.run(["cp", "-a", pg.dir, SCRATCH / "saved"], check=True)
pg.start()
pg.connect().execute(DISCOUNT)
cluster = Cluster("--sources", "a", "--workers", "2", memory_mb=4000)
db = cluster.connect()
follow(db, "shop", pg)
VIEWS = {
    "discounts": "SELECT id, discount FROM shop.orders",
    "refunds": "SELECT id FROM shop.orders WHERE status = 'refunded'",
}
for view, query in VIEWS.items():
    db.execute(f"CREATE MATERIALIZED VIEW {view} AS {query}")
assert until(lambda: attempt(db, "SELECT * FROM discounts") == [(1, 5)], 60)
cluster.freshet("backup", "--to", str(SCRATCH / "backup"))
cluster.down()
pg.stop("immediate")
shutil.rmtree(pg.dir)
subprocess.run(["cp", "-a", SCRATCH / "saved", pg.dir], check=True)
pg.start()
up = pg.connect()
for migration in (DISCOUNT, TAX) if os.environ.get("CONTROL") else (TAX, DISCOUNT):
    up.execute(migration)
up.execute("INSERT INTO orders VALUES (2, 'refunded'), (3, 'disputed')")
cluster.dir = SCRATCH / "restored"
cluster.freshet("restore", "--from", str(SCRATCH / "backup"), "--new-history")
db = cluster.connect()
db.execute("SET statement_timeout = '30s'")
assert until(lambda: attempt(db, "SELECT count(*) FROM shop.orders") == [(3,)], 60)
time.sleep(4)
wrong = []
for view, query in VIEWS.items():
    got = attempt(db, f"SELECT * FROM {view} ORDER BY 1")
    wanted = up.execute(query.replace("shop.", "") + " ORDER BY 1").fetchall()
    print(view, got)
    if isinstance(got, list) and got != wanted:
        wrong.append(f"{view} has {got}, and PostgreSQL {wanted}")
verdict(not wrong, "; ".join(wrong) or "both views are right")
