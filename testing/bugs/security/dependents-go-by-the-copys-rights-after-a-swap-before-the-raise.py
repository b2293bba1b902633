"""After an identical swap from before the raise, the old view's dependents go by the new view's owner and grants.

Promise: P76 (REVOKE applies); P104 (dependents and grants stay with the view).
Steps: start a cluster of 0.4.0 with 0.4.1. A role swaps its view, which has a dependent, for a copy. A superuser takes the copy
  over, lets the role read it, and revokes the role's right to the table. Apart from that, a view that the role may read, and has built
  on, is swapped for a copy with no grants. Upgrade, and read both old views and their dependents. The control raises first.
Expected: each dependent is denied just if its input is, or else a refusal (55000) on the way.
Got: the first gives rows though its input is denied, and the second is denied though its input is not.
Cause: FinalTrades compares the owners only at the swap, and never the grants. 0.4.0 has the bug too (RELEASE=1).
"""

import os

from harness import Cluster, attempt, release, verdict

cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=3500, launcher=release("c3e0c946"))
if not os.environ.get("RELEASE"):
    cluster.upgrade(release("1f468dc9"))
if os.environ.get("BUG_CONTROL"):
    cluster.freshet("versions", "--raise")
db = cluster.connect()
db.execute("CREATE TABLE a.t (n int PRIMARY KEY); INSERT INTO a.t VALUES (1)")
db.execute("CREATE USER alice PASSWORD 'secret'; GRANT SELECT ON a.t TO alice; GRANT CREATE ON SCHEMA public TO alice")
alice = cluster.connect(1, "alice", "secret")
alice.execute("CREATE MATERIALIZED VIEW model1 AS TABLE a.t")
db.execute("CREATE MATERIALIZED VIEW model2 AS TABLE a.t; GRANT SELECT ON model2 TO alice")
for n, owner in (1, alice), (2, db):
    alice.execute(f"CREATE MATERIALIZED VIEW report{n} AS TABLE model{n}")
    attempt(
        owner,
        f"""CREATE MATERIALIZED VIEW twin AS TABLE a.t;
        ALTER TABLE model{n} RENAME TO aside{n}; ALTER TABLE twin RENAME TO model{n}""",
    )
attempt(db, "ALTER TABLE model1 OWNER TO freshet; GRANT SELECT ON model1 TO alice")
db.execute("REVOKE SELECT ON a.t FROM alice")
cluster.upgrade()
cluster.freshet("versions", "--raise")
alice = cluster.connect(1, "alice", "secret")
pairs = [(attempt(alice, f"TABLE aside{n}")[:5], attempt(alice, f"TABLE report{n}")[:5]) for n in (1, 2)]
verdict(all(old in (dependent, "42P01") for old, dependent in pairs), f"each old view and its dependent gave {pairs}")
