"""A PostgreSQL machine that is restored with its memory, and has neither the slot nor the old log, gets a new snapshot with no stop.

Promise: P68: if a restore erases commits that were taken, the source stops until RESYNC.
Steps: copy a server's files, follow it, and commit a row. Put the files back, and start it with the same start time, as its memory would have.
Let its log pass the old end and be recycled before Freshet may connect. Expected: the source stops. Got: the view loses the row in silence.
Cause: it looks just like a server that has only lost its slot. See journal/postgres-restored-memory.md. BUG_CONTROL=1 starts it a second later.

It needs libfaketime (Debian's package of that name), or its path in FAKETIME_LIBRARY.
"""

import glob
import os
import subprocess

from harness import SCRATCH, Cluster, Postgres, attempt, until, verdict

library = os.environ.get("FAKETIME_LIBRARY") or glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0]
clock, program = SCRATCH / "clock", SCRATCH / "postgres"
program.write_text(f"""#!/bin/sh
LD_PRELOAD={library} FAKETIME_TIMESTAMP_FILE={clock} FAKETIME_NO_CACHE=1 DONT_FAKE_MONOTONIC=1 NO_FAKE_STAT=1 \\
  exec {os.environ["FRESHET_PG_BIN"]}/postgres "$@"
""")
program.chmod(0o755)


def start_at(second):
    clock.write_text(f"2026-01-01 00:00:0{second}")
    options = f"-p {pg.port} -k {pg.dir.parent} -c wal_level=logical -c max_slot_wal_keep_size=1TB -c fsync=off"
    pg.tool("pg_ctl", "-D", pg.dir, "-l", f"{pg.dir}.log", "-p", program, "-o", options, "-W", "start")
    ready = [f"{os.environ['FRESHET_PG_BIN']}/pg_isready", "-qh", "127.0.0.1", "-p", str(pg.port)]
    assert until(lambda: subprocess.run(ready).returncode == 0, 60), "the server did not start"
    clock.write_text("+0")
    return pg.connect()


pg = Postgres()
pg.connect().execute("""CREATE TABLE t (id int PRIMARY KEY); CREATE PUBLICATION p FOR ALL TABLES;
    CREATE ROLE reader REPLICATION IN ROLE pg_read_all_data""")
pg.stop()
subprocess.run(["cp", "-a", pg.dir, f"{pg.dir}.saved"], check=True)
app = start_at(0)
app.execute("ALTER ROLE reader LOGIN")
db = Cluster("--sources", "", "--workers", "1", memory_mb=4000).connect()
db.execute(f"CREATE SOURCE s FROM POSTGRES (primary '{pg.url.replace('postgres@', 'reader@')}', publication 'p')")
db.execute("CREATE MATERIALIZED VIEW v AS TABLE s.t")
db.execute("TABLE v")
app.execute("INSERT INTO t VALUES (1)")
assert until(lambda: attempt(db, "TABLE v") == [(1,)], 60), "the row never came"

pg.stop("immediate")
pg.dir.rename(f"{pg.dir}.replaced")
os.rename(f"{pg.dir}.saved", pg.dir)
app = start_at(1 if os.environ.get("BUG_CONTROL") else 0)
for key in range(2, 6):
    app.execute(f"INSERT INTO t VALUES ({key})")
    app.execute("SELECT pg_switch_wal(); CHECKPOINT")
app.execute("ALTER ROLE reader LOGIN")
STATE = "SELECT state FROM freshet.sources"
assert until(lambda: attempt(db, STATE) == [("stopped",)] or (5,) in list(attempt(db, "TABLE v")), 120)
verdict(attempt(db, STATE) == [("stopped",)], f"the source is {attempt(db, STATE)}, with {attempt(db, 'TABLE v')}")
