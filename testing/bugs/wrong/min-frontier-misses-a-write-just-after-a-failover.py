"""Just after a failover that erased commits, or on a gateway that reaches no capture node, a read under freshet.min_frontier lacks its write.

Promise: P222, P23.
Steps: cut gateway-2 off. Promote a standby that lacks the last commit, insert a row there, and at once read a view
under that commit's position, on both gateways. Expected: both reads wait, and time out. Got: the erased history's rows, without the new one.
Cause: a gateway went by what the capture leader had last reported, which was up to 350 ms old, or by nothing if it heard no leader.
"""

import time

from harness import PORT, Cluster, Postgres, attempt, until, verdict

primary = Postgres()
app = primary.connect()
app.execute("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1); CREATE PUBLICATION p FOR ALL TABLES")
ahead, heir = Postgres("ahead", PORT + 1001, copy_of=primary), Postgres("heir", PORT + 1002, copy_of=primary)
cluster = Cluster("--sources", "", "--workers", "1", memory_mb=4000)
db = cluster.connect()
servers = f"primary '{primary.url}', standby '{ahead.url}', standby '{heir.url}'"
db.execute(f"CREATE SOURCE a FROM POSTGRES ({servers}, publication 'p')")
db.execute("CREATE MATERIALIZED VIEW v AS SELECT count(*) AS every, count(*) FILTER (WHERE id = 2) AS new FROM a.t")
assert until(lambda: attempt(db, "TABLE v") == [(1, 0)], 60), "the view never came"
time.sleep(5)
heir.stop()
app.execute("INSERT INTO t SELECT generate_series(101, 5100)")
readers = [db, cluster.connect(2)]
assert until(lambda: all(attempt(each, "TABLE v") == [(5001, 0)] for each in readers), 90), "the commit never came"
cluster.freshet("fault", "isolate", "gateway-2")
primary.stop("immediate")
ahead.stop("immediate")
heir.start()
app = heir.connect()
app.execute("SELECT pg_promote(false)")
while isinstance(attempt(app, "INSERT INTO t VALUES (2)"), str):
    pass
[written] = app.execute("SELECT pg_current_wal_insert_lsn() - '0/0'").fetchone()
answers = []
for reader in readers:
    reader.execute(f"SET statement_timeout = '4s'; SET freshet.min_frontier = 'a:{written}'")
    answers.append(attempt(reader, "TABLE v")[:5])
    assert attempt(reader, "SELECT 1") == [(1,)]
verdict(answers == ["57014"] * 2, f"PostgreSQL has [(2, 1)], and reads under a:{written} gave {answers}")
