"""While a migration alters hundreds of tables in turn, each once, the views over a table that it leaves alone stand still.

Promise: P69 and P37: after DDL other views go on, at most 2 s behind.
Steps: one table gets 50 rows a second, and has a view. A job adds a column to each of 300 others, with no pause, for 20 s.
Expected: the view goes on. Got: it stands still until the job ends.
Cause: each alteration refused the moments before it, and only a table that was itself altered again and again was set aside.
"""

import itertools
import threading
import time

from harness import Cluster, Postgres, follow, until, verdict

TABLES = 300
pg = Postgres(settings=["fsync=off"])
app = pg.connect()
app.execute("CREATE TABLE t (id serial PRIMARY KEY, at float8); CREATE PUBLICATION p FOR ALL TABLES")
app.execute("; ".join(f"CREATE TABLE t{n} (id int PRIMARY KEY); INSERT INTO t{n} VALUES (1)" for n in range(TABLES)))
db = Cluster("--sources", "", "--workers", "1", memory_mb=4000).connect()
follow(db, "s", pg)
db.execute("CREATE MATERIALIZED VIEW v AS SELECT coalesce(max(at), 0) FROM s.t")
done = threading.Event()


def repeat(statements):
    with pg.connect() as connection:
        while not done.wait(0.02):
            connection.execute(next(statements))


def start(statements):
    thread = threading.Thread(target=repeat, args=[statements], daemon=True)
    thread.start()
    return thread


def lag():
    [newest] = db.execute("TABLE v").fetchone()
    return time.time() - newest


threads = [start(itertools.repeat("INSERT INTO t (at) VALUES (extract(epoch FROM clock_timestamp()))"))]
assert until(lambda: lag() < 1, 120), "the view was never fresh"
threads.append(start(f"ALTER TABLE t{n % TABLES} ADD c{n} int" for n in itertools.count()))
end, worst = time.monotonic() + 20, 0
while time.monotonic() < end:
    worst = max(worst, lag())
    time.sleep(0.1)
assert all(thread.is_alive() for thread in threads), "a statement failed in PostgreSQL"
done.set()
verdict(worst <= 2, f"the view was up to {worst:.1f} s behind in 20 s of that")
