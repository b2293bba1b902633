"""With synchronous_standby_names = '*', a clean switchover stops the source for good, though the old primary is back as a listed standby.

Promise: P226, "Decoding moves to another listed standby", and a promotion needs "no statement"; P67; P45. The manual doesn't name this setting,
and CREATE SOURCE accepts it where a standby is listed.
Steps: a primary and a standby, both with '*'. The primary is shut down, the standby promoted, and the old primary follows it.
Expected: the view goes on, from the standby. Got: the source is stopped, until the application's own replication is set up in another way.
Cause: Survey.choose picks the one server with a slot, which is now the primary, and `allowed` refuses that. It never falls back to the standby,
which gets no spare slot while nothing streams.
Control: the setting names the standby.
"""

import os

from harness import PORT, Cluster, Postgres, attempt, follow, until, verdict

first = Postgres()
app = first.connect()
app.execute("CREATE TABLE t (id int PRIMARY KEY); CREATE PUBLICATION p FOR ALL TABLES")
app.execute(f"ALTER SYSTEM SET synchronous_standby_names = '{'walreceiver' if os.environ.get('BUG_CONTROL') else '*'}'")
second = Postgres("second", PORT + 1001, copy_of=first)
app.execute("SELECT pg_reload_conf()")
db = Cluster("--sources", "s", "--workers", "1", memory_mb=4000).connect()
follow(db, "a", first, second)
db.execute("CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM a.t")
app.execute("INSERT INTO t VALUES (1)")
assert until(lambda: attempt(db, "TABLE v") == [(1,)], 60), "the view never came"
first.stop()
second.tool("pg_ctl", "-D", second.dir, "-w", "promote")
with (first.dir / "postgresql.auto.conf").open("a") as settings:
    settings.write(f"primary_conninfo = 'host=127.0.0.1 port={second.port} user=postgres'\n")
(first.dir / "standby.signal").touch()
first.start()
second.connect().execute("INSERT INTO t VALUES (2)")
assert until(lambda: attempt(first.connect(), "SELECT count(*) FROM t") == [(2,)], 30), "the old primary doesn't follow"
current = until(lambda: attempt(db, "TABLE v") == [(2,)], 90)
state = attempt(db, "SELECT state, waiting_for FROM freshet.sources WHERE name = 'a'")
verdict(current, f"the view has {attempt(db, 'TABLE v')}, and the source is {state}")
