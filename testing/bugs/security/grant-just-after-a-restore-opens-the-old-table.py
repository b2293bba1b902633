"""A GRANT or a view that is made on a restored cluster, while its snapshot is under way, goes to the table that had the name at the backup.

Promise: P75 (a role reads only what it was granted); P69.
Steps: a backup is taken. Later a migration swaps prices and staging by renaming. `restore --new-history`, whose snapshot takes a while (here it waits for a
  running transaction). Once the command has returned: GRANT SELECT ON shop.prices, and a view over it.
Expected: both are of the table that PostgreSQL calls prices. Got: the role reads shop.staging, and the view shows it for good.
Cause: a restored source now goes by oids (postgres/feed/Schema.java, byCatalog), but gateway/session/FollowedNames.java, checkTables, checks no names before a source's first moment.
Control: CONTROL=1 has no running transaction, and passes.
"""

import os
import time

from harness import SCRATCH, Cluster, Postgres, attempt, follow, verdict

pg = Postgres()
up = pg.connect()
up.execute("""CREATE TABLE prices (id int PRIMARY KEY, cents int); INSERT INTO prices VALUES (1, 100);
    CREATE TABLE staging (LIKE prices INCLUDING ALL); INSERT INTO staging VALUES (1, 200);
    CREATE TABLE other (id serial PRIMARY KEY); CREATE PUBLICATION p FOR ALL TABLES""")
cluster = Cluster("--sources", "a", "--workers", "2", memory_mb=4000)
db = cluster.connect()
follow(db, "shop", pg)
db.execute("CREATE ROLE analyst LOGIN PASSWORD 'x'")
db.execute("SELECT * FROM shop.prices")
cluster.freshet("backup", "--to", str(SCRATCH / "backup"))
cluster.down()
up.execute("ALTER TABLE prices RENAME TO x; ALTER TABLE staging RENAME TO prices; ALTER TABLE x RENAME TO staging")
running = pg.connect()
if not os.environ.get("CONTROL"):
    running.execute("SET idle_in_transaction_session_timeout = '60s'")
    running.execute("BEGIN; INSERT INTO other DEFAULT VALUES")
cluster.dir = SCRATCH / "restored"
cluster.freshet("restore", "--from", str(SCRATCH / "backup"), "--new-history")
db = cluster.connect()
db.execute("SET statement_timeout = '70s'")
time.sleep(6)
print(attempt(db, "SELECT state, waiting_for FROM freshet.sources"))
db.execute("CREATE MATERIALIZED VIEW v AS SELECT cents FROM shop.prices")
db.execute("GRANT SELECT ON shop.prices TO analyst")
running.close()
attempt(db, "SELECT * FROM shop.other")
time.sleep(4)
assert attempt(db, "SELECT cents FROM shop.prices") == [(200,)]
view = attempt(db, "SELECT * FROM v")
staging = attempt(cluster.connect(user="analyst", password="x"), "SELECT cents FROM shop.staging")
verdict(
    view == [(200,)] and isinstance(staging, str),
    f"the view has {view} for [(200,)]; the role reads staging: {staging}",
)
