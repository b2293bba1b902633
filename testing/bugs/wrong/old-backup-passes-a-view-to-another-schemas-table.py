"""After a backup of 0.2.0 is restored, the view of a dropped tenant's table shows the rows of another tenant's.

Promise: P69 (right or fails): a view's table passes its name only to one that is called the same on the server.
Steps: on 0.2.0, acme.orders is followed as shop.orders, a view reads it, and a backup is taken. Upstream, the schema acme is dropped and cord
  is made, with its own orders. This build runs `restore --new-history`.
Expected: the view fails with 55000. Got: it shows cord's rows.

RELEASE_LAUNCHER is the `freshet` of a built checkout of 0.2.0. Without it, one is made. Set it to ./freshet for the control.
"""

from harness import SCRATCH, Cluster, Postgres, attempt, follow, release, until, verdict

old = release("6086a119")
pg = Postgres()
up = pg.connect()
up.execute("""CREATE SCHEMA acme CREATE TABLE orders (note text PRIMARY KEY); INSERT INTO acme.orders VALUES ('of acme');
    CREATE TABLE other (id int PRIMARY KEY); CREATE PUBLICATION p FOR ALL TABLES""")
cluster = Cluster("--sources", "a", "--workers", "2", memory_mb=4000, launcher=old)
db = cluster.connect()
follow(db, "shop", pg)
db.execute("CREATE MATERIALIZED VIEW for_acme AS SELECT * FROM shop.orders")
assert until(lambda: attempt(db, "SELECT * FROM for_acme") == [("of acme",)], 60)
cluster.freshet("backup", "--to", str(SCRATCH / "backup"))
cluster.down()
up.execute("""DROP SCHEMA acme CASCADE; CREATE SCHEMA cord CREATE TABLE orders (note text PRIMARY KEY);
    INSERT INTO cord.orders VALUES ('of cord'); INSERT INTO other VALUES (1)""")
cluster.dir, cluster.launcher = SCRATCH / "restored", "./freshet"
cluster.freshet("restore", "--from", str(SCRATCH / "backup"), "--new-history")
db = cluster.connect()
db.execute("SET statement_timeout = '30s'")
assert until(lambda: attempt(db, "SELECT * FROM shop.other") == [(1,)], 60)
until(lambda: attempt(db, "SELECT * FROM for_acme") == [("of cord",)], 10)
got = attempt(db, "SELECT * FROM for_acme")
assert isinstance(got, list) or got.startswith("55000"), got
verdict(isinstance(got, str), f"acme's view gives {got}")
