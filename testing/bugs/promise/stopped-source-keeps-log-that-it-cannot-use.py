"""A source that is stopped until RESYNC keeps its slot, so the primary's log grows until its disk is full.

Promise (docs/guides/postgres.md): only a warning, to set max_slot_wal_keep_size. PostgreSQL has no limit by default, and CREATE SOURCE gives no notice of that.
RESYNC makes a new slot, so Freshet can never use this log.
Steps: follow a primary. Put an older copy of its files back, which stops the source. Write 300 MB to an unpublished table, and make checkpoints.
Expected: the slot is dropped or moved on. Got: it keeps all of that log.
"""

import subprocess

from harness import Cluster, Postgres, follow, until, verdict

pg = Postgres(settings=["fsync=off"])
pg.connect().execute("CREATE TABLE t (id int PRIMARY KEY); CREATE PUBLICATION p FOR TABLE t")
db = Cluster("--sources", "", "--workers", "1", memory_mb=4000).connect()
follow(db, "s", pg)
db.execute("CREATE MATERIALIZED VIEW v AS SELECT id FROM s.t")
db.execute("TABLE v")
pg.stop()
subprocess.run(["cp", "-a", pg.dir, pg.dir.with_name("backup")], check=True)
pg.start()
pg.connect().execute("INSERT INTO t VALUES (1)")
assert until(lambda: db.execute("TABLE v").fetchall(), 60)
pg.stop()
pg.dir.rename(pg.dir.with_name("lost"))
pg.dir.with_name("backup").rename(pg.dir)
pg.start()
assert until(lambda: db.execute("SELECT state FROM freshet.sources").fetchone()[0] == "stopped", 60)
up = pg.connect()
up.execute("CREATE TABLE other AS SELECT g, repeat('x', 1000) FROM generate_series(1, 300000) g")


def kept():
    up.execute("CHECKPOINT")
    return up.execute("SELECT max(pg_current_wal_lsn() - restart_lsn) FROM pg_replication_slots").fetchone()[0] or 0


freed = until(lambda: kept() < 100e6, 45)
verdict(
    freed, f"the slot keeps {kept() // 10**6} MB: {db.execute('SELECT waiting_for FROM freshet.sources').fetchone()[0]}"
)
