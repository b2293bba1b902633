"""After pg_upgrade of its target, a stopped sink's trigger does nothing, so the table shows a frontier over other rows.

Promise: "The view's columns are the sink's, also while it is stopped", and "A `TRUNCATE` clears the `frontier`" (docs/reference/sinks.md, P115).
Steps: stop a sink, as one would before maintenance, and run pg_upgrade on its target. A role that doesn't own the table then deletes half
  of its rows. The control only restarts the server.
Expected: 42501, as in 0.5.0, and START goes on.
Got: the rows are deleted, `freshet_progress` keeps its frontier, and START refuses the table.
Cause (read): `TableGuard.isAnotherCluster` takes any other system identifier for a subscriber's copy. pg_upgrade keeps oids, and changes that.
"""

import os
import subprocess

from harness import PORT, Cluster, Postgres, attempt, until, verdict

old = Postgres("old")
target = old.connect()
db = Cluster("--sources", "s", "--workers", "1", memory_mb=3000).connect()
db.execute("CREATE TABLE s.t (id int PRIMARY KEY)")
db.execute("INSERT INTO s.t SELECT generate_series(1, 100)")
db.execute("CREATE MATERIALIZED VIEW v AS TABLE s.t")
db.execute(f"CREATE SINK k FROM v INTO POSTGRES (url '{old.url}', table 'copy', key (id))")
assert until(lambda: attempt(target, "SELECT count(*) FROM copy") == [(100,)], 90), "the first load did not come"
target.execute("CREATE ROLE app; GRANT SELECT, DELETE ON copy TO app")
db.execute("ALTER SINK k STOP")


def delete(server):
    with server.connect(options="-c role=app") as app:
        return attempt(app, "DELETE FROM copy WHERE id > 50")


old.stop()
old.start()
assert str(delete(old)).startswith("42501"), "the control failed"
old.stop()
new = Postgres("new")
new.stop()
programs = os.environ["FRESHET_PG_BIN"]
upgrade = [f"{programs}/pg_upgrade", "-b", programs, "-d", old.dir, "-D", new.dir, "-U", "postgres", "--no-sync"]
user = ["runuser", "-u", "nobody", "--"] if os.geteuid() == 0 else []
subprocess.run(
    [*user, *upgrade, "-p", str(PORT + 1001), "-P", str(PORT + 1002)],
    cwd=old.dir.parent,
    check=True,
    capture_output=True,
)
new.start()
answer = delete(new)
shown = attempt(new.connect(), "SELECT frontier, (SELECT count(*) FROM copy) FROM freshet_progress")
start = attempt(db, "ALTER SINK k START")
verdict(
    str(answer).startswith("42501") and start == [],
    f"the DELETE gave {answer}, the frontier and the count of 100 rows are {shown}, and START gave {start}",
)
