"""After a restart, DROP SINK gives 40003 if the sink can't log in, though no commit is on its way.

Promise: P195, and docs/guides/sinks.md, "To change a password, an address or the key, drop the sink and create it again".
Steps: an idle sink's role may no longer log in, and the cluster restarts. The sink is dropped, and made again with another login.
Expected: both succeed. Got: the DROP takes effect, but gives 40003. The new sink works, and ends the doubt.
Cause: only a gateway's memory knows whether its last commit was answered (LastCommits).
"""

from harness import Cluster, Postgres, attempt, until, verdict

server = Postgres()
target = server.connect()
target.execute("CREATE ROLE app SUPERUSER LOGIN")
cluster = Cluster("--sources", "s", "--workers", "1", memory_mb=4000)
db = cluster.connect()
sink = "CREATE SINK {} FROM v INTO POSTGRES (url '{}', table 'copy', key (id))"
db.execute("CREATE TABLE s.t (id int PRIMARY KEY); INSERT INTO s.t VALUES (1)")
db.execute("CREATE MATERIALIZED VIEW v AS TABLE s.t")
db.execute(sink.format("former", server.url.replace("postgres@", "app@")))
assert until(lambda: attempt(target, "TABLE copy") == [(1,)], 60), "the first load never came"
target.execute("ALTER ROLE app NOLOGIN")
cluster.down()
cluster.up()
db = cluster.connect()
answer = attempt(db, "DROP SINK former")
db.execute(sink.format("later", server.url))
db.execute("INSERT INTO s.t VALUES (2)")
assert until(lambda: len(attempt(target, "TABLE copy")) == 2, 60), "the new sink doesn't write"
db.execute("DROP SINK IF EXISTS former")
verdict(not answer, f"DROP SINK gave {answer or 'success'}")
