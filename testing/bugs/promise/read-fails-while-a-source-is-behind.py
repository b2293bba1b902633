"""Every SELECT from a PostgreSQL source's tables, and every BEGIN READ ONLY over its views, gives 40001 while the source is over a second behind.

Promise: docs/guides/transactions.md, "A read at a moment waits for its views to get there, and gives 40001 if a source was out of reach"; concepts.md, "While the
  sources can be reached, a BEGIN READ ONLY transaction sees every commit"; docs/reference/postgres-sources.md, "The standby lags: its views lag as much" and "a transaction of any size: follows".
Steps: MODE=lag (default): the standby replays 2 s late, under 10 commits a second. MODE=big: no standby, one INSERT of 3 million rows into another table.
  An empty table is read, a view in BEGIN READ ONLY, and a join of two views.
Expected: the reads wait and answer, as they do during a copy.
Got: 40001 'lacks source "s", which did not answer' after 5 s, every time, though every server answers and the source is `streaming`.
Cause: MomentFinder.logged gives a request a moment without the source once it has waited WIDE_WAIT_MICROS (1 s), or at once if the probe has any trouble().
  Snapshot.read then asks for a newer moment, whose verdict is as late, so none of its tries can succeed. Snapshot.isWorthWaitingFor goes past 5 s only during a copy.
Control: CONTROL=1 has no delay and no big INSERT.
"""

import os
import threading
import time

from harness import PORT, Cluster, Postgres, attempt, verdict

BIG, CONTROL = os.environ.get("MODE") == "big", os.environ.get("CONTROL")
pg = Postgres(settings=["fsync=off"])
up = pg.connect()
up.execute(
    "CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE busy (id serial PRIMARY KEY); CREATE PUBLICATION p FOR TABLE t, busy"
)
standby = None if BIG else Postgres("standby", port=PORT + 1001, copy_of=pg)
db = Cluster("--sources", "", "--workers", "1", memory_mb=4000).connect(prepare_threshold=None)
db.execute(
    f"CREATE SOURCE s FROM POSTGRES (primary '{pg.url}', "
    + ("" if BIG else f"standby '{standby.url}', ")
    + "publication 'p')"
)
for view in "vw":
    db.execute(f"CREATE MATERIALIZED VIEW {view} AS TABLE s.t")
    db.execute(f"TABLE {view}")


def write():
    while True:
        up.execute("INSERT INTO busy DEFAULT VALUES")
        time.sleep(0.1)


if BIG and not CONTROL:
    up.execute("INSERT INTO busy SELECT FROM generate_series(1, 3000000)")
elif not CONTROL:
    late = standby.connect()
    late.execute("ALTER SYSTEM SET recovery_min_apply_delay = '2s'")
    late.execute("SELECT pg_reload_conf()")
threading.excepthook = lambda _: None
threading.Thread(target=write, daemon=True).start()
time.sleep(0 if BIG else 4)
errors = 0
for sql in ["TABLE s.t", "BEGIN READ ONLY; TABLE v; COMMIT", "SELECT * FROM v, w"] * 2:
    start = time.monotonic()
    got = attempt(db, sql)
    took = time.monotonic() - start
    db.execute("ROLLBACK")
    errors += bool(got)
    print(
        f"{sql}: {got} in {took:.1f} s",
        attempt(db, "SELECT v.lag_ms, state FROM freshet.views v, freshet.sources WHERE v.name = 'v'"),
    )
verdict(not errors, f"{errors} of 6 reads failed")
