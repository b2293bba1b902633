"""While Freshet is down, its slot keeps all of a primary's log, until that disk is full. Nothing is said when the source is made.

Promise: P70, a dead Freshet delays an upstream commit by 150 ms at most; P91, CREATE SOURCE names all that is missing.
Steps: follow a primary as the README says, and stop the cluster. The primary, with max_wal_size at 64 MB, writes 40 segments.
Expected: CREATE SOURCE is refused, or the log stays under 256 MB. Got: all 640 MB are kept.
Cause: max_slot_wal_keep_size is unlimited by default, and Freshet never reads it.
Control: BUG_CONTROL=1 sets it to 64 MB.
"""

import os

from harness import Cluster, Postgres, attempt, verdict

limit = ["max_slot_wal_keep_size=64MB"] if os.environ.get("BUG_CONTROL") else ["max_slot_wal_keep_size=-1"]
server = Postgres(settings=["max_wal_size=64MB", "min_wal_size=32MB", "fsync=off", *limit])
app = server.connect()
app.execute("CREATE TABLE t (id int PRIMARY KEY); CREATE PUBLICATION p FOR TABLE t")
cluster = Cluster("--sources", "", "--workers", "1", memory_mb=4000)
db, notices = cluster.connect(), []
db.add_notice_handler(lambda notice: notices.append(notice.message_primary))
if refusal := attempt(db, f"CREATE SOURCE s FROM POSTGRES (primary '{server.url}', publication 'p')"):
    verdict(
        refusal.startswith("55000") and not os.environ.get("BUG_CONTROL"),
        refusal,
    )
db.execute("TABLE s.t")
cluster.down()
for key in range(40):
    app.execute(f"INSERT INTO t VALUES ({key})")
    app.execute("SELECT pg_switch_wal()")
app.execute("CHECKPOINT")
app.execute("CHECKPOINT")
(megabytes,) = app.execute("SELECT sum(size)::bigint >> 20 FROM pg_ls_waldir()").fetchone()
verdict(megabytes < 256, f"the primary keeps {megabytes} MB of log, and CREATE SOURCE had the notices {notices}")
