"""With one empty disk in a group, the manual's remedy loses nothing that was acknowledged.

Promise 1. docs/internals/replication.md: when status shows "waiting to hear from" a voter, "bring that one back,
replace it, or go on without it". Only `go-on` carries a warning.
Steps: a-3 is down while 9 rows are committed. a-1 and a-2 then stop. a-1 comes back with an empty disk, and a-3 with its own. Both wait to
hear from a-2, whose folder is intact. `replace a-2`.
Expected: a refusal, since a-1 is empty and has not caught up; or the rows are kept.
Got: the only folder that has the 9 commits is set aside, the command says that a-2 "fetches its data from the others", and their
positions are used again.
"""

import shutil

from harness import Cluster, attempt, until, verdict

cluster = Cluster("--sources", "a", "--workers", "2")
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY)")
db.execute("INSERT INTO a.t VALUES (1)")


def stop(name):
    cluster.kill(cluster.nodes(name=name)[0])
    assert until(lambda: cluster.nodes(name=name)[0]["pid"] is None, 10)


stop("a-3")
for i in range(2, 11):
    assert until(lambda i=i: attempt(db, f"INSERT INTO a.t VALUES ({i}) ON CONFLICT DO NOTHING") == [], 20)
stop("a-1")
stop("a-2")
shutil.rmtree(cluster.dir / "a-1")
cluster.freshet("start", "a-1")
cluster.freshet("start", "a-3")
assert until(lambda: cluster.nodes(name="a-1")[0]["detail"] == "waiting to hear from a-2", 20)
replace = cluster.freshet("replace", "a-2", check=False)
if replace.returncode:
    verdict(True, replace.stderr.strip())
until(lambda: cluster.nodes(role="source", leader=True), 20)
db.execute("SET statement_timeout = '10s'")
again = attempt(db, "INSERT INTO a.t VALUES (7)")
verdict(
    again != [],
    f"row 7 was acknowledged at a:7. Inserting it again gives {again or attempt(db, 'SHOW freshet.last_commit')[0][0]}",
)
