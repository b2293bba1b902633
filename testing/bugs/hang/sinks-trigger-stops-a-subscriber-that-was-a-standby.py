"""A sink's trigger stops the logical replication of its whole database to a subscriber that began as a physical copy.

Promise: the trigger refuses "others'" changes (docs/guides/sinks.md), and journal/sink-guard.md means it to do nothing on a subscriber. 0.4.1
  made no trigger. `pg_createsubscriber` makes such a subscriber, as the way to move a target to a new major version.
Steps: a sink keeps a table. Turn a standby of its server into a subscriber with `pg_createsubscriber`. Write another table, which is the control.
  Then change the view, and write that other table again.
Expected: the subscriber gets both. Got: its apply worker fails for ever with 42501, so no table of the database is replicated any more.
Cause (read): `TableGuard` makes the trigger fire ALWAYS, and its function knows a copy only by another oid. A physical copy has the same.
  It could also compare the system identifier, or let an apply worker pass.
"""

from pathlib import Path

from harness import PORT, Cluster, Postgres, attempt, until, verdict

blue = Postgres("blue")
app = blue.connect()
app.execute("CREATE TABLE other (id int PRIMARY KEY)")
db = Cluster("--sources", "main", "--workers", "1", memory_mb=4000).connect()
db.execute("CREATE TABLE main.t (id int PRIMARY KEY)")
db.execute("INSERT INTO main.t VALUES (1)")
db.execute("CREATE MATERIALIZED VIEW v AS TABLE main.t")
db.execute(f"CREATE SINK k FROM v INTO POSTGRES (url '{blue.url}', table 'copy', key (id))")
assert until(lambda: attempt(app, "TABLE copy") == [(1,)], 90), "the first load did not come"

green = Postgres("green", PORT + 1001, copy_of=blue)
green.connect().execute("ALTER SYSTEM SET max_wal_senders = 60")
green.stop()
green.tool(
    "pg_createsubscriber",
    "-D",
    green.dir,
    "-P",
    blue.url,
    "-d",
    "postgres",
    "-U",
    "postgres",
    "-p",
    green.port,
    "-s",
    green.dir.parent,
)
green.start()
copy = green.connect()
COUNTS = "SELECT (SELECT count(*) FROM other), (SELECT count(*) FROM copy)"
app.execute("INSERT INTO other VALUES (1)")
assert until(lambda: attempt(copy, COUNTS) == [(1, 1)], 60), "the control failed"

db.execute("INSERT INTO main.t VALUES (2)")
assert until(lambda: attempt(app, COUNTS) == [(1, 2)], 60), "the sink did not follow"
app.execute("INSERT INTO other VALUES (2)")
followed = until(lambda: attempt(copy, COUNTS) == [(2, 2)], 30)
errors = [
    line.partition("ERROR:")[2].strip()
    for line in Path(f"{green.dir}.log").read_text().splitlines()
    if "ERROR:" in line
]
verdict(
    followed,
    f"the tables have [(2, 2)] rows, and on the subscriber {attempt(copy, COUNTS)}; its log says {errors[-1:]}",
)
