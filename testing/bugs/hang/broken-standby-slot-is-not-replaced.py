"""After a primary's crash, a standby's slot can be useless without being invalidated. Freshet then neither goes on nor takes a new snapshot.

Promise: docs/operations/postgres-failover.md, "The primary or the standby restarts: Decoding goes on where it stopped", and a lost slot costs "a new snapshot".
Steps: the standby is down while the primary crashes, which forgets the standby's feedback. A transaction makes, fills and drops a table,
  and pg_class is vacuumed. The standby comes back. (A rewrite by ALTER TABLE and ordinary pruning, in the 5 s before it reconnects, did the same.)
Expected: the view follows, after a new snapshot if need be.
Got: PostgreSQL says "could not map filenumber ... to relation OID" at every try, and Freshet asks the operator to "Mend the row".
"""

from harness import PORT, Cluster, Postgres, attempt, follow, until, verdict

pg = Postgres()
pg.connect().execute("CREATE TABLE t (id int PRIMARY KEY); CREATE PUBLICATION p FOR TABLE t")
pg.connect().execute("VACUUM pg_class")
standby = Postgres("standby", PORT + 1001, copy_of=pg)
cluster = Cluster("--sources", "", "--workers", "2")
db = cluster.connect()
follow(db, "shop", pg, standby)
db.execute("CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM shop.t")
pg.connect().execute("INSERT INTO t VALUES (1)")
assert until(lambda: attempt(db, "SELECT * FROM v") == [(1,)], 60), "the view never followed"

standby.stop()
pg.stop("immediate")
pg.start()
up = pg.connect()
up.execute("CREATE TABLE scratch (x int); INSERT INTO scratch VALUES (1); DROP TABLE scratch")
up.execute("VACUUM pg_class")
up.execute("INSERT INTO t VALUES (2)")
end = up.execute("SELECT pg_current_wal_lsn()").fetchone()[0]
nodes = cluster.nodes(role="capture")
for node in nodes:
    cluster.pause(node)
standby.start()
assert until(lambda: attempt(standby.connect(), f"SELECT 1 WHERE pg_last_wal_replay_lsn() >= '{end}'"), 30), (
    "the standby did not catch up"
)
for node in nodes:
    cluster.resume(node)

right = until(lambda: attempt(db, "SELECT * FROM v") == [(2,)], 60)
reason = until(lambda: attempt(db, "SELECT waiting_for FROM freshet.sources")[0][0], 0 if right else 10)
verdict(right, f"the view has {attempt(db, 'SELECT * FROM v')}, and PostgreSQL 2: {reason}")
