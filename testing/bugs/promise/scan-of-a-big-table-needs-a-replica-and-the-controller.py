"""A scan of a built-in table of over 100,000 rows waits for a replica and for the controller, though the primary could answer it.

Promise: P25 ("A read of a table sees the primary's present state"), which release 0.3.0 kept while replicas lagged or the controller was away.
Steps: load 150,000 rows. Have both replicas replay 30 s late, write, and scan. Then pause the controller's voters, and scan.
Expected: the answer, both times.
Got: 57014 after the 8 s of statement_timeout; 57P03 after 5 s.
"""

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "a", "--workers", "2")
db, replicas = cluster.connect(), cluster.nodes(role="replica")
db.execute("CREATE TABLE a.t (id int PRIMARY KEY, v int)")
db.execute("INSERT INTO a.t SELECT g, 1 FROM generate_series(1, 150000) g")
assert attempt(db, "SELECT max(v) FROM a.t") == [(1,)]
db.execute("SET statement_timeout = '8s'")
for replica in replicas:
    cluster.freshet("fault", "lag", replica["name"], "30")
db.execute("UPDATE a.t SET v = 5 WHERE id = 9")
answers = [attempt(db, "SELECT max(v) FROM a.t")]
for replica in replicas:
    cluster.freshet("fault", "lag", replica["name"], "0")
for voter in cluster.nodes(role="controller"):
    cluster.pause(voter)
answers.append(attempt(db, "SELECT max(v) FROM a.t"))
verdict(answers == [[(5,)]] * 2, f"with lagging replicas it gives {answers[0]}, and with no controller {answers[1]}")
