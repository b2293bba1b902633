"""After a clean shutdown of a busy primary, pg_upgrade can refuse to run because of Freshet's slot.

Promise (docs/guides/postgres.md): Freshet takes an unmodified PostgreSQL 16 or later. The manual says nothing of its upgrade.
From 17 on, pg_upgrade wants each logical slot to have confirmed every commit. A server that shuts down waits for its subscribers to do so.
Steps: follow PostgreSQL 17. Insert 20,000 rows, stop it with pg_ctl's fast mode, and run pg_upgrade --check. Try that three times.
Expected: it passes. Got: "logical replication slots that cannot be upgraded". Freshet drops its stream before it has confirmed the last commits.
Control: CONTROL=1 follows with a subscription of PostgreSQL's instead.
"""

import os
import subprocess
import time

from harness import PORT, Cluster, Postgres, follow, verdict

new = Postgres("new", PORT + 1001)
new.stop()
other = Postgres("other", PORT + 1002).connect() if os.environ.get("CONTROL") else None
new_tools, old_tools = os.environ["FRESHET_PG_BIN"], os.environ["FRESHET_PG17_BIN"]
os.environ["FRESHET_PG_BIN"] = old_tools
old = Postgres("old", initdb=("-E", "UTF8", "--locale=C", "--data-checksums"))
up = old.connect()
up.execute("CREATE TABLE t (id serial PRIMARY KEY); CREATE PUBLICATION p FOR TABLE t")
if other:
    other.execute("CREATE TABLE t (id int PRIMARY KEY)")
    other.execute(f"CREATE SUBSCRIPTION s CONNECTION '{old.url}' PUBLICATION p")
else:
    db = Cluster("--sources", "", "--workers", "1", memory_mb=4000).connect()
    follow(db, "s", old)
    db.execute("CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM s.t")
    db.execute("TABLE v")
user = ["runuser", "-u", "nobody", "--"] if os.geteuid() == 0 else []
words = ["--check", "-U", "postgres", "-b", old_tools, "-d", old.dir, "-D", new.dir, f"-p{old.port}", f"-P{new.port}"]
words += ["-o", "-c wal_level=logical", "-O", "-c wal_level=logical"]
refusals = 0
for _ in range(3):
    time.sleep(5)
    old.connect().execute("INSERT INTO t SELECT FROM generate_series(1, 20000)")
    old.stop("fast")
    said = subprocess.run(
        [*user, f"{new_tools}/pg_upgrade", *words], cwd=old.dir.parent, capture_output=True, text=True
    )
    assert said.returncode == 0 or "slots that cannot be upgraded" in said.stdout, said.stdout
    refusals += said.returncode != 0
    old.start()
verdict(refusals == 0, f"pg_upgrade refused the slot after {refusals} of 3 shutdowns")
