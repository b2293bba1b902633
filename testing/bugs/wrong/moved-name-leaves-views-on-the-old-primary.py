"""If the primary's name moves to a promoted server while the old one stays up, read-only, views follow the old one as if fresh.

Promise (README.md): "When a fault stalls one, it says how far behind it is and why". The known issue is about a server that Freshet
  "doesn't list or can't reach". Here the listed name leads to the new primary, and the old one is fenced as such switchovers do it.
Steps: follow a primary by a name. Make it read-only, promote its standby, move the name, and end every session of the old server.
  Write a row. In the control the JVM keeps no addresses (sun.net.inetaddr.ttl=0).
Expected: the row, or a wait. Got: the old rows at a fresh moment, with a low lag_ms and no waiting_for, long after the JVM's 30 s.
Cause: Freshet connects again within 250 ms, to the address that the JVM has kept, and never looks the name up while those sessions last.
"""

import os
import time

import psycopg
from harness import SCRATCH, Cluster, Postgres, attempt, until, verdict

hosts = SCRATCH / "hosts"
hosts.write_text("127.0.0.1 localhost db.test\n")
os.environ["JAVA_TOOL_OPTIONS"] = f"-Djdk.net.hosts.file={hosts}" + (
    " -Dsun.net.inetaddr.ttl=0" if os.environ.get("BUG_CONTROL") else ""
)
old = Postgres()
up = old.connect()
up.execute("CREATE TABLE t (id int PRIMARY KEY); CREATE PUBLICATION p FOR ALL TABLES")
new = Postgres("new", old.port, copy_of=old, settings=["listen_addresses=127.0.0.2", "unix_socket_directories="])
heir = psycopg.connect(host="127.0.0.2", port=old.port, user="postgres", autocommit=True)
db = Cluster("--sources", "", "--workers", "1", memory_mb=4000).connect()
db.execute(f"CREATE SOURCE s FROM POSTGRES (primary '{old.url.replace('127.0.0.1', 'db.test')}', publication 'p')")
db.execute("CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM s.t")
assert attempt(db, "TABLE v") == [(0,)]
up.execute("INSERT INTO t VALUES (1)")
assert until(lambda: attempt(db, "TABLE v") == [(1,)] == attempt(heir, "SELECT count(*) FROM t"), 60)

# The switchover ends the old server's sessions as it begins, and again once the name has moved.
END = "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name = 'freshet'"
up.execute("ALTER SYSTEM SET default_transaction_read_only = on")
up.execute(f"SELECT pg_reload_conf(); {END}")
time.sleep(3)
new.tool("pg_ctl", "-D", new.dir, "-w", "promote")
hosts.write_text("127.0.0.1 localhost\n127.0.0.2 db.test\n")
up.execute(END)
heir.execute("INSERT INTO t VALUES (2)")

began = time.monotonic()
db.execute("SET statement_timeout = '10s'")
until(lambda: attempt(db, "TABLE v") == [(2,)], 90)
view = attempt(db, "SELECT lag_ms, waiting_for FROM freshet.views")
db.execute("BEGIN READ ONLY")
answer = attempt(db, "TABLE v")
verdict(
    answer != [(1,)], f"{time.monotonic() - began:.0f} s after the second row, a fresh moment has {answer}, with {view}"
)
