"""After a switchover behind one DNS name, a source settles on the demoted server, and never looks the name up again.

Promise (docs/operations/postgres-failover.md): "Most faults need nothing from you", and views trail by at most 2 s once sources are reachable.
Steps: follow a primary by a name, as Aurora, RDS clusters and Patroni with Consul give one. Stop it, promote its standby, point the name
  there, and start the old primary as a standby. Write a row. In the control the JVM keeps no addresses (sun.net.inetaddr.ttl=0).
Expected: the row, at the latest once the JVM's 30 s are over. Got: the views stand still for good.
Cause: the JVM still has the old address when Lookout connects again. That server answers, so Lookout.watch keeps its session for ever.
"""

import os
import time

import psycopg
from harness import PORT, SCRATCH, Cluster, Postgres, attempt, until, verdict

hosts = SCRATCH / "hosts"
hosts.write_text("127.0.0.1 localhost db.test\n")
os.environ["JAVA_TOOL_OPTIONS"] = f"-Djdk.net.hosts.file={hosts}" + (
    " -Dsun.net.inetaddr.ttl=0" if os.environ.get("BUG_CONTROL") else ""
)
old = Postgres()
old.connect().execute("CREATE TABLE t (id int PRIMARY KEY); CREATE PUBLICATION p FOR ALL TABLES")
new = Postgres("new", old.port, copy_of=old, settings=["listen_addresses=127.0.0.2", "unix_socket_directories="])
db = Cluster("--sources", "", "--workers", "1", memory_mb=4000).connect()
db.execute(f"CREATE SOURCE s FROM POSTGRES (primary '{old.url.replace('127.0.0.1', 'db.test')}', publication 'p')")
db.execute("CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM s.t")
assert attempt(db, "TABLE v") == [(0,)]
old.connect().execute("INSERT INTO t VALUES (1)")
assert until(lambda: attempt(db, "TABLE v") == [(1,)], 60)

old.stop()
new.tool("pg_ctl", "-D", new.dir, "-w", "promote")
time.sleep(1)
hosts.write_text("127.0.0.1 localhost\n127.0.0.2 db.test\n")
(old.dir / "standby.signal").touch()
with (old.dir / "postgresql.auto.conf").open("a") as settings:
    settings.write(f"primary_conninfo = 'host=127.0.0.2 port={PORT + 1000} user=postgres'\n")
old.start()
psycopg.connect(host="127.0.0.2", port=old.port, user="postgres", autocommit=True).execute("INSERT INTO t VALUES (2)")
assert until(lambda: attempt(old.connect(), "SELECT count(*) FROM t") == [(2,)], 30), "the old primary does not follow"

began = time.monotonic()
db.execute("SET statement_timeout = '2s'")
moved = until(lambda: attempt(db, "TABLE v") == [(2,)], 120)
source = attempt(db, "SELECT state, waiting_for FROM freshet.sources")
view = attempt(db, "SELECT lag_ms, waiting_for FROM freshet.views")
verdict(
    moved, f"after {time.monotonic() - began:.0f} s v is {attempt(db, 'TABLE v')}, with {view}. The source is {source}"
)
