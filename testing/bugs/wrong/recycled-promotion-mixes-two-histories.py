"""A view gets rows of two primaries, if both were promoted at one position and the second has recycled that part of its log.

Promise: docs/operations/postgres-failover.md, "Two standbys are both promoted: The one that Freshet has followed stays the primary while it answers."
Steps: two standbys are promoted after a clean stop. Freshet follows the first, which takes row 2. The second takes row 3, makes two
  checkpoints and gets a standby, which the source is then given. The second takes row 4.
Expected: the view keeps rows 1 and 2.
Got: rows 1, 2 and 4, which no server ever had. Nothing told the histories apart, so the standby was given a spare slot, and took over.
"""

import time

from harness import PORT, Cluster, Postgres, attempt, follow, until, verdict

SWITCH = "SELECT pg_logical_emit_message(true, 'test', ''), pg_switch_wal(), pg_log_standby_snapshot()"
primary = Postgres()
primary.connect().execute(
    "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1); CREATE PUBLICATION p FOR TABLE t"
)
first, second = (Postgres(f"standby{i}", PORT + 1000 + i, copy_of=primary) for i in (1, 2))
db = Cluster("--sources", "", "--workers", "2").connect()
follow(db, "shop", primary, first)
db.execute("CREATE MATERIALIZED VIEW v AS SELECT array_agg(id ORDER BY id) FROM shop.t")
assert attempt(db, "SELECT * FROM v") == [([1],)]

primary.stop()
followed, rival = first.connect(), second.connect()
for server, row in (followed, 2), (rival, 3):
    server.execute("SELECT pg_promote()")
    server.execute(f"INSERT INTO t VALUES ({row})")
assert until(lambda: attempt(db, "SELECT * FROM v") == [([1, 2],)], 60), "the first promotion was not followed"
for statement in SWITCH, "CHECKPOINT", SWITCH, "CHECKPOINT":
    rival.execute(statement)
stray = Postgres("stray", PORT + 1003, copy_of=second)
db.execute(f"ALTER SOURCE shop SET (primary '{first.url}', standby '{stray.url}')")

for server in [rival] * 3 + [followed] * 12 + [rival] * 12:
    server.execute(SWITCH)
    time.sleep(0.5)
rival.execute("INSERT INTO t VALUES (4)")
for server in [rival, followed] * 8:
    server.execute(SWITCH)
mixed = until(lambda: attempt(db, "SELECT * FROM v") != [([1, 2],)], 15)
verdict(not mixed, f"the view has {attempt(db, 'SELECT * FROM v')}")
