"""If a database's default_transaction_isolation is serializable, no session can be opened on its standby: CREATE SOURCE fails, and a running source stalls.

Promise (P67; docs/guides/postgres.md): the setting is not among what the servers need, and after a standby's restart "decoding goes on where it stopped".
Steps: a source streams from a standby. The application runs ALTER DATABASE ... SET default_transaction_isolation = serializable. The standby
  restarts (a new capture leader would connect afresh too). A row is written, and a second source is created.
Expected: the view gets the row, and the source is created. Got: the view stands still for good, and CREATE SOURCE gives 08006,
  both with "cannot use serializable mode in a hot standby".
Cause: Sessions.SETTINGS changed the default level, but its own query ran in a transaction that had begun as serializable.
Control: CONTROL=1 sets repeatable read.
"""

import os

from harness import PORT, Cluster, Postgres, attempt, until, verdict

pg = Postgres()
up = pg.connect()
up.execute("CREATE TABLE t (id int PRIMARY KEY); CREATE PUBLICATION p FOR TABLE t")
standby = Postgres("standby", port=PORT + 1001, copy_of=pg)
db = Cluster("--sources", "", "--workers", "1", memory_mb=4000).connect()
SERVERS = f"FROM POSTGRES (primary '{pg.url}', standby '{standby.url}', publication 'p')"
db.execute(f"CREATE SOURCE s {SERVERS}")
db.execute("CREATE MATERIALIZED VIEW v AS TABLE s.t")
db.execute("TABLE v")
level = "repeatable read" if os.environ.get("CONTROL") else "serializable"
up.execute(f"ALTER DATABASE postgres SET default_transaction_isolation = '{level}'")
up.execute("INSERT INTO t VALUES (1)")
assert until(lambda: attempt(db, "TABLE v"), 30) == [(1,)]
standby.stop()
standby.start()
up.execute("INSERT INTO t VALUES (2)")
fresh = until(lambda: len(attempt(db, "TABLE v")) == 2, 30)
why = attempt(db, "SELECT waiting_for FROM freshet.views")
created = attempt(db, f"CREATE SOURCE other {SERVERS}")
verdict(fresh and not created, f"fresh: {fresh} {why}. CREATE SOURCE gave {created}")
