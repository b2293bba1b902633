"""A switchover that loses nothing stops a quiet source, if the new primary has no synchronized slot and recycles its log at once.

Promise: a failover behind one name goes on by itself, at worst with a new snapshot.
Steps: follow a primary that archives its log, so that its shutdown begins a new file. Commit to an unpublished table, shut it down,
  promote its standby on the same port, and take a checkpoint before Freshet can log in.
Expected: the source takes a new snapshot.
Got: it stops until RESYNC, since no file of the log that it has seen is left, and the server's last commit is not its own.
"""

from harness import PORT, Cluster, Postgres, attempt, follow, until, verdict

SETTINGS = "archive_mode=on", "archive_command=true", "wal_keep_size=0"
STATE = "SELECT state, waiting_for FROM freshet.sources"

db, primary = Cluster("--sources", "").connect(), Postgres(settings=SETTINGS)
writer = primary.connect()
writer.execute("CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE other (id int); CREATE PUBLICATION p FOR TABLE t")
standby = Postgres("standby", PORT + 1001, copy_of=primary, settings=SETTINGS)
follow(db, "s", primary)
db.execute("CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM s.t")
writer.execute("INSERT INTO t VALUES (1)")
assert until(lambda: attempt(db, "TABLE v") == [(1,)], 60)

writer.execute("INSERT INTO other VALUES (1)")
primary.stop()
standby.tool("pg_ctl", "-D", standby.dir, "-w", "promote")
standby.connect().execute("INSERT INTO t VALUES (2)")
standby.stop()
standby.port = primary.port
standby.start()

until(lambda: attempt(db, "TABLE v") == [(2,)] or attempt(db, STATE)[0][0] == "stopped", 60)
verdict(attempt(db, "TABLE v") == [(2,)], attempt(db, STATE))
