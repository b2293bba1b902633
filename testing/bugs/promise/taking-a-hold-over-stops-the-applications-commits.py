"""While one transaction is open, an INSTALL HOLD that takes the hold over stops the commits to every published table, until that ends.

Promise: P231: installing the hold locks one table at a time, and gives way after 50 ms. P70.
Steps: the tables' owner installs the hold, and a view over two busy sources uses it. Another role's table is published. A migration writes to
one table, runs SET CONSTRAINTS ALL IMMEDIATE as the guide says, and lasts 12 s. Meanwhile a superuser runs INSTALL HOLD.
BUG_CONTROL=1 gives the new table the same owner, so nothing is taken over.
Expected: commits to another table go on. Got: they wait until the migration ends. Release 0.4.0 doesn't have this bug.
Cause: Hold.install sets lock_timeout only after takeOver, whose DROP VIEW of the gate waits without limit. Each commit's trigger queues behind it.
"""

import os
import threading
import time

import distant
from harness import PORT, Cluster, Postgres, attempt, until, verdict

distant.start(round_trip_ms=10)
servers = {name: Postgres(name, PORT + 1000 + n, settings=["fsync=off"]) for n, name in enumerate("ab")}
cluster = Cluster("--sources", "", "--workers", "1", memory_mb=4000)
db = cluster.connect()
for name, pg in servers.items():
    (pg.dir / "pg_hba.conf").write_text("host all all 127.0.0.0/8 trust")
    pg.connect().execute("""SELECT pg_reload_conf(); CREATE ROLE app LOGIN; GRANT CREATE ON DATABASE postgres TO app;
        CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t SELECT generate_series(0, 3), 0;
        CREATE TABLE u (id serial PRIMARY KEY); CREATE TABLE later (id int PRIMARY KEY);
        ALTER TABLE t OWNER TO app; ALTER TABLE u OWNER TO app; CREATE PUBLICATION p FOR TABLE t, u""")
    db.execute(
        f"CREATE SOURCE {name} FROM POSTGRES (primary '{pg.url.replace('127.0.0.1', distant.FAR)}', publication 'p')"
    )
    db.execute(f"ALTER SOURCE {name} INSTALL HOLD USING '{pg.url.replace('postgres@', 'app@')}'")
db.execute("CREATE MATERIALIZED VIEW v AS SELECT id, x.n + y.n AS n FROM a.t x JOIN b.t y USING (id)")
db.execute("TABLE v")
up, migration = servers["a"].connect(), servers["a"].connect()
if os.environ.get("BUG_CONTROL"):
    up.execute("ALTER TABLE later OWNER TO app")
up.execute("ALTER PUBLICATION p ADD TABLE later")
waits = []


def write(pg, row):
    app = pg.connect()
    while not app.closed:
        start = time.monotonic()
        attempt(app, f"UPDATE t SET n = n + 1 WHERE id = {row}")
        waits.append(time.monotonic() - start)
        time.sleep(0.002)


def passes_the_gate():
    migration.execute("ROLLBACK; BEGIN; INSERT INTO u DEFAULT VALUES; SET CONSTRAINTS ALL IMMEDIATE")
    return attempt(
        migration, "SELECT 1 FROM pg_locks WHERE pid = pg_backend_pid() AND relation::regclass::text ~ 'gate'"
    )


for pg in servers.values():
    for row in range(2):
        threading.Thread(target=write, args=(pg, row), daemon=True).start()
assert until(passes_the_gate, 60), "the hold was never needed"
threading.Timer(12, migration.execute, ["COMMIT"]).start()
waits.clear()
outcome = attempt(db, f"ALTER SOURCE a INSTALL HOLD USING '{servers['a'].url}'")
time.sleep(3)
verdict(
    max(waits) < 3, f"INSTALL HOLD gave {outcome or 'success'}, and a commit to another table took {max(waits):.1f} s"
)
