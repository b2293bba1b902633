"""Restoring 3,000 views over a PostgreSQL source makes the controller elect leaders over and over. The restore fails, or its views don't fill.

Promise: P55, P59, P45. The catalog is 15 MB, under half its limit.
Steps: 20 followed tables of 41 columns and one row, and 3,000 joins of three. Back up. Restore with --new-history, and read a view. CASE=resync runs ALTER SOURCE ... RESYNC instead.
Expected: the restore succeeds, and the view answers within a minute.
Got: of 6 restores, 3 failed ("the controller was lost twice while it had this request", "contact with the controller was lost during the commit"), 2 left the view unreadable for the 30 or 60 s
that were waited, and 1 gave it after 22 s. In one, the controller went through 59 terms in 90 s, and all views waited for "the controller, which can't be reached".
The machine was overloaded (load about 80 to 100 on 32 cores), so it may need more views on a quiet one.
Cause (likely): the first snapshot plans every view again in one FollowTables (postgres/.../feed/CatalogSync.java:77), which doubles the catalog, and the controller's loop is then held
for 1 to 2 s at a time, against a failure timeout of 350 ms. NewHistory.define (cli/.../backup/NewHistory.java:171) gives up at the first unknown outcome, though its changes can be repeated.
Repeated: 5 of those 6 restores, in two runs of an earlier form of this script at 890bf751. This script: 1 of 1 (the restore failed, at a load of 112). CASE=resync passed once, with 7 elections in 15 s.
Control: CONTROL=1 has the same views over built-in tables. In the earlier form, 3 of 3 restores passed beside the others, and the view answered within 3 s.
"""

import os
import time

from harness import PORT, SCRATCH, Cluster, Postgres, attempt, verdict

VIEWS, TABLES = int(os.environ.get("VIEWS", 3000)), 20
schema = "a" if os.environ.get("CONTROL") else "s"
cluster = Cluster("--sources", "a", "--workers", "2")
db = cluster.connect()
server = Postgres()
upstream = server.connect()
columns = ", ".join(f"some_column_{j} text" for j in range(40))
for i in range(TABLES):
    owner, table = (db, f"a.t{i}") if schema == "a" else (upstream, f"t{i}")
    owner.execute(f"CREATE TABLE {table} (id int PRIMARY KEY, {columns}); INSERT INTO {table} (id) VALUES (1)")
if schema == "s":
    upstream.execute("CREATE PUBLICATION f FOR ALL TABLES")
    db.execute(f"CREATE SOURCE s FROM POSTGRES (primary '{server.url}', publication 'f')")
    db.execute("SELECT * FROM s.t0")
for first in range(0, VIEWS, 100):
    db.execute(
        "; ".join(
            f"CREATE MATERIALIZED VIEW v{i} AS SELECT a.id, a.some_column_1, b.some_column_2, c.some_column_3 FROM {schema}.t{i % TABLES} a "
            f"JOIN {schema}.t{(i + 1) % TABLES} b USING (id) JOIN {schema}.t{(i + 2) % TABLES} c USING (id) WHERE a.id <> {i + 2}"
            for i in range(first, first + 100)
        )
    )
db.execute(f"SELECT * FROM v{VIEWS - 1}")


def elections():
    return sum(log.read_text().count("Elected leader") for log in cluster.dir.glob("logs/controller-*.log"))


before = 0
if os.environ.get("CASE") == "resync":
    before = elections()
    db.execute("ALTER SOURCE s RESYNC")
    time.sleep(15)
else:
    cluster.freshet("backup", "--to", str(SCRATCH / "backup"))
    cluster.down()
    cluster.dir = SCRATCH / "new"
    done = cluster.freshet(
        "restore", "--from", str(SCRATCH / "backup"), "--new-history", "--port", str(PORT), check=False
    )
    if done.returncode:
        verdict(False, f"the restore said {done.stderr.strip()!r}, at a load of {os.getloadavg()[0]:.0f}")
began = time.monotonic()
rows = attempt(cluster.connect(options="-c statement_timeout=60000"), f"SELECT id FROM v{VIEWS - 1}")
verdict(
    rows == [(1,)],
    f"the view gave {rows} after {time.monotonic() - began:.0f} s and {elections() - before} elections, at a load of {os.getloadavg()[0]:.0f}",
)
