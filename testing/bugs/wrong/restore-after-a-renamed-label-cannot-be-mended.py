"""After a restore that fails a view of a renamed label, CREATE OR REPLACE can't mend it if another view reads it. And a view that names the label in a cast silently means another.

Promise: docs/operations/backups.md: such a view "fails with 55000 until it is replaced", and its error says "Mend it with CREATE OR REPLACE". P69: right, or fails.
Steps: a backup. PostgreSQL renames the label free to legacy, adds a new free, and recycles its log. Restore with --new-history. Replace each failed view with its own text.
Expected: the view and its dependent are right again. The view with 'free'::plan shows legacy, as in PostgreSQL and at 890bf751, or fails.
Got: 0A000 "cannot alter type of column p of materialized view plans from plan to plan because materialized view paying depends on it", so only
  DROP ... CASCADE is left, with the grants. The view with the cast shows free, with no error.
Cause (by reading): bf7cd123. Schema.doubting takes a new salt, so the labels get new ids, and the failed view keeps the old enum as its column's type, which
  the check of a replacement takes for another type. Renamings marks only columns, and a view that only casts has no Reference to one, so it goes by the name.
Control: CONTROL=1 keeps the log, and all is right with no replacement.
"""

import os
import time

from harness import SCRATCH, Cluster, Postgres, attempt, verdict

pg = Postgres(settings=["fsync=off", "min_wal_size=32MB"] + ["wal_keep_size=1GB"] * bool(os.environ.get("CONTROL")))
up = pg.connect()
up.execute("""CREATE TYPE plan AS ENUM ('free', 'pro'); CREATE TABLE accounts (id int PRIMARY KEY, p plan); INSERT INTO accounts VALUES (1, 'free'), (2, 'pro');
    CREATE TABLE guests (id int PRIMARY KEY); INSERT INTO guests VALUES (7); CREATE PUBLICATION f FOR ALL TABLES""")
cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=4000)
db = cluster.connect()
db.execute(f"CREATE SOURCE s FROM POSTGRES (primary '{pg.url}', publication 'f')")
PLANS = "MATERIALIZED VIEW plans AS SELECT id, p FROM s.accounts"
db.execute("CREATE " + PLANS)
PAYING = "MATERIALIZED VIEW paying AS SELECT id FROM plans WHERE p = 'pro'"
db.execute("CREATE " + PAYING)
db.execute("CREATE MATERIALIZED VIEW casts AS SELECT id, 'free'::plan AS p FROM s.guests")
db.execute("TABLE paying; TABLE casts")
cluster.freshet("backup", "--to", str(SCRATCH / "backup"))
cluster.down()
up.execute("ALTER TYPE plan RENAME VALUE 'free' TO 'legacy'; ALTER TYPE plan ADD VALUE 'free'")
time.sleep(1)
up.execute("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots")
for _ in range(4):
    up.execute("SELECT pg_logical_emit_message(false, 'a', 'b'), pg_switch_wal()")
    up.execute("CHECKPOINT")
cluster.dir = SCRATCH / "restored"
cluster.freshet("restore", "--from", str(SCRATCH / "backup"), "--new-history")
db = cluster.connect(options="-c statement_timeout=30s")
db.execute("TABLE s.accounts")
time.sleep(3)
replaced = attempt(db, "CREATE OR REPLACE " + PLANS) if "55000" in attempt(db, "TABLE plans") else "no need"
if "55000" in attempt(db, "TABLE paying"):
    db.execute("CREATE OR REPLACE " + PAYING)
time.sleep(3)
paying, casts = attempt(db, "TABLE paying"), attempt(db, "TABLE casts")
verdict(
    paying == [(2,)] and (casts == [(7, "legacy")] or "55000" in casts),
    f"replacing: {replaced}; paying: {paying}; casts: {casts}",
)
