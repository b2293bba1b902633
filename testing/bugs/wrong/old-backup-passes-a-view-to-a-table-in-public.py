"""After a backup of 0.2.0 is restored, the view of a dropped schema's table shows the rows of its namesake in public.

Promise: P69 (right or fails): a view's table passes its name only to one that is called the same on the server.
Steps: on 0.2.0, acme.orders is the only followed table, a view reads it, and a backup is taken. Upstream, the schema acme is dropped and
  public.orders is made. This build runs `restore --new-history`.
Expected: the view fails with 55000. Got: it shows the other table's rows.

RELEASE_LAUNCHER is the `freshet` of a built checkout of 0.2.0. Without it, one is made. Set it to ./freshet for the control.
"""

from harness import SCRATCH, Cluster, Postgres, attempt, follow, release, until, verdict

old = release("6086a119")
pg = Postgres()
up = pg.connect()
up.execute("""CREATE SCHEMA acme CREATE TABLE orders (note text PRIMARY KEY); INSERT INTO acme.orders VALUES ('of acme');
    CREATE PUBLICATION p FOR ALL TABLES""")
cluster = Cluster("--sources", "a", "--workers", "2", memory_mb=4000, launcher=old)
db = cluster.connect()
follow(db, "shop", pg)
db.execute("CREATE MATERIALIZED VIEW for_acme AS SELECT * FROM shop.orders")
assert until(lambda: attempt(db, "SELECT * FROM for_acme") == [("of acme",)], 60)
cluster.freshet("backup", "--to", str(SCRATCH / "backup"))
cluster.down()
up.execute("""DROP SCHEMA acme CASCADE; CREATE TABLE orders (note text PRIMARY KEY);
    INSERT INTO orders VALUES ('of public')""")
cluster.dir, cluster.launcher = SCRATCH / "restored", "./freshet"
cluster.freshet("restore", "--from", str(SCRATCH / "backup"), "--new-history")
db = cluster.connect()
db.execute("SET statement_timeout = '30s'")
assert until(lambda: attempt(db, "SELECT state FROM freshet.sources WHERE name = 'shop'") == [("streaming",)], 60)
until(lambda: attempt(db, "SELECT * FROM for_acme") == [("of public",)], 10)
got = attempt(db, "SELECT * FROM for_acme")
assert isinstance(got, list) or got.startswith("55000"), got
attempt(db, "ALTER SOURCE shop REATTACH")
later = attempt(db, "SELECT * FROM for_acme")
verdict(isinstance(got, str) and later == [("of public",)], f"acme's view gives {got}, and after REATTACH {later}")
