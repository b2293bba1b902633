"""A standby that ALTER SOURCE ... SET leaves out gets a new slot from a capture leader that has not heard of it, and keeps that for good, even after DROP SOURCE.

Promise (P70; docs/guides/postgres.md): "Slots on servers that are left out are dropped", and DROP SOURCE leaves no slot.
Steps: a source has two standbys. The capture nodes are cut off from the other nodes for 10 s. Meanwhile the standby that is
  not decoded is taken off the list. The cut is healed, and the source is dropped.
Expected: no server has a slot, or a notice names the one that is left. Got: that standby has an inactive slot, which keeps its log for ever, and no notice.
Cause: SpareSlots made a missing slot again within a second, without asking the controller whether the source still had that server.
Control: CONTROL=1 cuts nothing off.
"""

import os
import time

from harness import PORT, Cluster, Postgres, attempt, until, verdict

primary = Postgres(settings=["fsync=off"])
primary.connect().execute("CREATE TABLE t (id int PRIMARY KEY); CREATE PUBLICATION p FOR TABLE t")
standbys = [Postgres(f"standby{i}", port=PORT + 1000 + i, copy_of=primary) for i in (1, 2)]
cluster = Cluster("--sources", "", "--workers", "1", memory_mb=4000)
db = cluster.connect(options="-c statement_timeout=60s")
notices = []
db.execute(
    f"CREATE SOURCE s FROM POSTGRES (primary '{primary.url}', standby '{standbys[0].url}', standby '{standbys[1].url}', publication 'p')"
)
db.execute("TABLE s.t")


def slots(server):
    with server.connect() as connection:
        return attempt(connection, "SELECT slot_name, active FROM pg_replication_slots WHERE slot_type = 'logical'")


assert until(lambda: sorted(active for each in standbys for _, active in slots(each)) == [False, True], 60)
spare, decoded = sorted(standbys, key=lambda each: slots(each)[0][1])
if not os.environ.get("CONTROL"):
    cluster.freshet("fault", "isolate", *(node["name"] for node in cluster.nodes(role="capture")))
db.add_notice_handler(lambda notice: notices.append(notice.message_primary))
db.execute(f"ALTER SOURCE s SET (primary '{primary.url}', standby '{decoded.url}')")
time.sleep(10)
cluster.freshet("fault", "heal")
assert until(lambda: attempt(db, "TABLE s.t") == [], 60)
db.execute("DROP SOURCE s")
time.sleep(15)
left = slots(spare) + slots(decoded)
verdict(
    not left, f"slots after DROP SOURCE: {left}. Notices of slots: {[each for each in notices if 'clean up' in each]}"
)
