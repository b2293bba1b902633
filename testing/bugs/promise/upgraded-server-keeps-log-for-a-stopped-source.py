"""After pg_upgrade the source is stopped until RESYNC, and the slot that came along keeps all the new server's log.

Promise (postgres.md): only a warning, to set max_slot_wal_keep_size. RESYNC makes a new slot, so Freshet can never use this log.
Steps: follow PostgreSQL 17, and upgrade it to 18. Write 300 MB to an unpublished table, and make checkpoints.
Expected: the source goes on, or its slot is dropped or moved on. Got: it keeps all of that log.
"""

import os
import subprocess
import time

from harness import PORT, Cluster, Postgres, follow, until, verdict

new = Postgres("new", PORT + 1001, settings=["fsync=off"])
new.stop()
new_tools, old_tools = os.environ["FRESHET_PG_BIN"], os.environ["FRESHET_PG17_BIN"]
os.environ["FRESHET_PG_BIN"] = old_tools
pg = Postgres(initdb=("-E", "UTF8", "--locale=C", "--data-checksums"))
pg.connect().execute("CREATE TABLE t (id int PRIMARY KEY); CREATE PUBLICATION p FOR TABLE t")
db = Cluster("--sources", "", "--workers", "1", memory_mb=4000).connect()
follow(db, "s", pg)
db.execute("CREATE MATERIALIZED VIEW v AS SELECT id FROM s.t")
db.execute("TABLE v")
time.sleep(3)
pg.stop()
os.environ["FRESHET_PG_BIN"] = new_tools
user = ["runuser", "-u", "nobody", "--"] if os.geteuid() == 0 else []
words = ["--no-sync", "-U", "postgres", "-b", old_tools, "-d", pg.dir, "-D", new.dir, f"-p{pg.port}", f"-P{new.port}"]
words += ["-o", "-c wal_level=logical", "-O", "-c wal_level=logical"]
subprocess.run([*user, f"{new_tools}/pg_upgrade", *words], cwd=pg.dir.parent, check=True, capture_output=True)
new.port = pg.port
new.start()
up = new.connect()
up.execute("CREATE TABLE other AS SELECT g, repeat('x', 1000) FROM generate_series(1, 300000) g")


def kept():
    up.execute("CHECKPOINT")
    return up.execute("SELECT max(pg_current_wal_lsn() - restart_lsn) FROM pg_replication_slots").fetchone()[0] or 0


freed = until(lambda: kept() < 100e6, 45)
verdict(
    freed, f"the slot keeps {kept() // 10**6} MB: {db.execute('SELECT waiting_for FROM freshet.sources').fetchone()[0]}"
)
