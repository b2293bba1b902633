"""Until the version is raised, a swap takes a name's frontier back, and an identical one has dependents follow the wrong view.

Promise: P13 (no frontier goes back); P104 (dependents stay with the view).
Steps: start a cluster of 0.4.0 with this release. Swap a view for a copy, keep the old one, replace the new one, and read a dependent.
  Then pause source b, commit to a, and swap a view of a for one of both.
Expected: the rows that each had, or an error. Got: the new view's rows in the dependent, and the row from before the commit.
Cause: before version 6 a trade is final, and a name waited only for its new view's own latest moment.
"""

import time

from harness import Cluster, attempt, release, until, verdict

cluster = Cluster("--sources", "a,b", "--workers", "1", memory_mb=4500, launcher=release("c3e0c946"))
cluster.down()
cluster.launcher = "./freshet"
cluster.up()
db = cluster.connect()
for source in "ab":
    db.execute(f"CREATE TABLE {source}.t (id int PRIMARY KEY, v int); INSERT INTO {source}.t VALUES (1, 1)")
db.execute("CREATE MATERIALIZED VIEW live AS SELECT v FROM a.t; CREATE MATERIALIZED VIEW above AS TABLE live")
db.execute("""CREATE MATERIALIZED VIEW twin AS SELECT v FROM a.t;
    ALTER TABLE live RENAME TO aside; ALTER TABLE twin RENAME TO live""")
replaced = attempt(db, "CREATE OR REPLACE MATERIALIZED VIEW live AS SELECT -v AS v FROM a.t")
dependent = attempt(db, "TABLE above")

db.execute("CREATE MATERIALIZED VIEW shown AS SELECT v FROM a.t")
db.execute("CREATE MATERIALIZED VIEW joined AS SELECT x.v FROM a.t x JOIN b.t y USING (id)")
db.execute("TABLE joined")
for node in cluster.nodes(source="b"):
    cluster.pause(node)
time.sleep(2)
db.execute("UPDATE a.t SET v = 2")
assert until(lambda: attempt(db, "TABLE shown") == [(2,)], 30), "the commit was never shown"
db.execute("ALTER TABLE shown RENAME TO old; ALTER TABLE joined RENAME TO shown")
db.execute("SET statement_timeout = '3s'")
swapped = attempt(db, "TABLE shown")
verdict(
    dependent == [(1,)] and swapped != [(1,)],
    f"the replacement gave {replaced or 'no error'}, and the dependent {dependent}; the name that showed 2 gave {swapped}",
)
