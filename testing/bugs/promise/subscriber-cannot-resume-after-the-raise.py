"""A tenant's subscriber that began before the version was raised can't resume, even from a frontier that it got after the raise.

Promise: P123 ("Every promise of a rolling restart holds, and subscribers resume"); P32. docs/operations/upgrading.md allows 72000 only where zone rules changed.
Steps: take a cluster of 0.4.0 to this release. Subscribe to a plain view that picks rows by current_user, as the guide has it. Raise the version, as `restart`
does last, write a row, and read its frontier. Resume from that on the other gateway, as the same role.
Expected: the subscription resumes.
Got: 72000, "it is not from a subscription with the same role, settings, functions and search path", though it is. 0.4.0 had no raise.
Cause: Viewpoint.of gives a subscription of version 5 no entry for as long as it runs, and Viewpoint.resumed demands one from version 6 on.
Control: BUG_CONTROL=1 leaves the version as it is.
"""

import os

from harness import Cluster, attempt, release, verdict

cluster = Cluster("--sources", "a", "--workers", "2", memory_mb=4000, launcher=release("c3e0c946"))
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY, tenant text); INSERT INTO a.t VALUES (1, 'freshet')")
db.execute("CREATE MATERIALIZED VIEW totals AS TABLE a.t")
db.execute("CREATE VIEW mine AS SELECT * FROM totals WHERE tenant = current_user")
cluster.down()
cluster.launcher = "./freshet"
cluster.up()

subscriber, other = cluster.connect(1), cluster.connect(2)
subscriber.execute("DECLARE c CURSOR FOR SUBSCRIBE mine")
lines = subscriber.execute("FETCH 100 FROM c").fetchall()
if not os.environ.get("BUG_CONTROL"):
    cluster.freshet("versions", "--raise")
other.execute("INSERT INTO a.t VALUES (2, 'freshet')")
while lines[-1][1] != 0 or not any(line[2] == 2 for line in lines):
    lines += subscriber.execute("FETCH 100 FROM c").fetchall()
frontier = lines[-1][0]
answer = attempt(other, f"DECLARE c CURSOR FOR SUBSCRIBE mine AFTER '{frontier}'") or attempt(other, "FETCH 1 FROM c")
verdict(not isinstance(answer, str), f"resuming after {frontier} gives {answer}")
