"""While an application keeps making and dropping a work table, or truncating one, the views over all other tables of the source stand still.

Promise (P69, P37; docs/guides/postgres.md): after DDL "all other views go on", and views trail their sources by at most 2 s.
Steps: all tables are published. One gets 50 rows a second, and has a view. For 15 s a job runs DROP TABLE work; CREATE TABLE work, without a pause
  (MODE=truncate: TRUNCATE work). No view reads that table.
Expected: the view stays within 2 s. Got: it stands still for the whole time.
Control: CONTROL=1 makes the work table UNLOGGED, so that it is not published.
"""

import os
import threading
import time

from harness import Cluster, Postgres, follow, until, verdict

CREATE = f"CREATE {'UNLOGGED' if os.environ.get('CONTROL') else ''} TABLE work (id int PRIMARY KEY)"
STEP = "TRUNCATE work" if os.environ.get("MODE") == "truncate" else f"DROP TABLE work; {CREATE}"
pg = Postgres(settings=["fsync=off"])
pg.connect().execute(
    f"CREATE TABLE t (id serial PRIMARY KEY, at float8); {CREATE}; CREATE PUBLICATION p FOR ALL TABLES"
)
db = Cluster("--sources", "", "--workers", "1", memory_mb=4000).connect()
follow(db, "s", pg)
db.execute("CREATE MATERIALIZED VIEW v AS SELECT coalesce(max(at), 0) FROM s.t")
done = threading.Event()


def repeat(sql, pause):
    def run():
        with pg.connect() as connection:
            while not done.wait(pause):
                connection.execute(sql)

    thread = threading.Thread(target=run, daemon=True)
    thread.start()
    return thread


def lag():
    newest = db.execute("TABLE v").fetchone()[0]
    return time.time() - newest


writer = repeat("INSERT INTO t (at) VALUES (extract(epoch FROM clock_timestamp()))", 0.02)
assert until(lambda: lag() < 0.5, 30), "the view was never fresh"
job = repeat(f"{STEP}; INSERT INTO work VALUES (1)", 0)
end, worst = time.monotonic() + 15, 0
while time.monotonic() < end:
    worst = max(worst, lag())
    time.sleep(0.1)
assert writer.is_alive() and job.is_alive(), "a statement failed in PostgreSQL"
done.set()
writer.join()
job.join()
verdict(worst <= 2, f"the other table's view was up to {worst:.1f} s behind in 15 s of that")
