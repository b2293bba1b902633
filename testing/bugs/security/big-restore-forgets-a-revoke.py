"""A REVOKE that was answered while its source was away is lost by the restore of a backup whose definitions take several batches.

Promise: P76 ("survive any fault"), P59; docs/guides/postgres.md, "Names while a source is behind".
Steps: ana may read the followed tables orders and orders_new. Where Freshet can't reach it, PostgreSQL renames orders away, and orders_new to orders.
  REVOKE SELECT ON s.orders FROM ana is answered. Back up, with 2,000 views over a built-in table. Bring PostgreSQL back, and restore with --new-history, three times.
Expected: ana gets 42501 for s.orders, once that name has passed to the other table.
Got: she reads it, for good.
Cause: NewHistory.definitions (cli/.../backup/NewHistory.java) sends CreateSource in the first batch and the roles in the last. The first snapshot's FollowTables commits between them, so
  CatalogEdit.setTables finds no role whose revocation waits for the name. The same race as lost-big-backup-cannot-be-restored-after-a-migration.
Repeated: 3 of 3 restores at 6a196c66. Control: VIEWS=0, where the roles are in before the first snapshot: 42501 in 3 of 3.
"""

import os
import time

from harness import PORT, SCRATCH, Cluster, Postgres, attempt, until, verdict

VIEWS = int(os.environ.get("VIEWS", 2000))
cluster = Cluster("--sources", "a", "--workers", "2")
db = cluster.connect()
server = Postgres()
upstream = server.connect()
for table in ("orders", "orders_new"):
    upstream.execute(f"CREATE TABLE {table} (id text PRIMARY KEY); INSERT INTO {table} VALUES ('{table}')")
upstream.execute("CREATE PUBLICATION f FOR ALL TABLES")
db.execute(f"CREATE SOURCE s FROM POSTGRES (primary '{server.url}', publication 'f')")
db.execute("SELECT * FROM s.orders")
db.execute("CREATE ROLE ana LOGIN PASSWORD 'ana'; GRANT SELECT ON s.orders, s.orders_new TO ana")
columns = ", ".join(f"some_column_{j} text" for j in range(40))
db.execute(f"CREATE TABLE a.t (id int PRIMARY KEY, {columns})")
for first in range(0, VIEWS, 100):
    db.execute(
        "; ".join(
            f"CREATE MATERIALIZED VIEW v{i} AS SELECT a.id, b.some_column_2, c.some_column_3 "
            f"FROM a.t a JOIN a.t b USING (id) JOIN a.t c USING (id) WHERE a.id <> {i + 2}"
            for i in range(first, first + 100)
        )
    )
server.stop()
server.port += 1
server.start()
server.connect().execute("ALTER TABLE orders RENAME TO orders_old; ALTER TABLE orders_new RENAME TO orders")
server.stop()
server.port -= 1
db.execute("REVOKE SELECT ON s.orders FROM ana")
cluster.freshet("backup", "--to", str(SCRATCH / "backup"))
cluster.down()
server.start()

answers = []
for n in range(3):
    cluster.dir = SCRATCH / f"new-{n}"
    cluster.freshet("restore", "--from", str(SCRATCH / "backup"), "--new-history", "--port", str(PORT))
    db = cluster.connect(options="-c statement_timeout=20000", prepare_threshold=None)
    assert until(lambda db=db: attempt(db, "SELECT * FROM s.orders") == [("orders_new",)], 40)
    time.sleep(5)
    answers.append(attempt(cluster.connect(user="ana", password="ana"), "SELECT * FROM s.orders"))
    print(answers[-1], flush=True)
    cluster.down()
verdict(all(str(answer).startswith("42501") for answer in answers), f"after each restore ana gets {answers}")
