"""Until the version is raised, a REVOKE from an owner can't be recorded, and must not report success.

Promise (P76): a right that was taken away is gone.
Steps: start a cluster of 0.4.0 with this release. Revoke from an owner on a table, on a schema and by default, before and after the raise.
  The control stays on 0.4.0, where all three succeed and do nothing.
Expected: 0A000 before the raise, and after it 42501 for the owner.
"""

import os

from harness import Cluster, attempt, release, verdict

REVOKES = [
    "REVOKE DELETE ON a.log FROM ana",
    "REVOKE CREATE ON SCHEMA team FROM ana",
    "ALTER DEFAULT PRIVILEGES REVOKE INSERT ON TABLES FROM ana",
]
USES = [
    "DELETE FROM a.log",
    "CREATE VIEW team.v AS SELECT 1",
    "CREATE TABLE a.more (id int PRIMARY KEY); INSERT INTO a.more VALUES (1)",
]

cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=3500, launcher=release("c3e0c946"))
if not os.environ.get("BUG_CONTROL"):
    cluster.down()
    cluster.launcher = "./freshet"
    cluster.up()
cluster.connect().execute(
    "CREATE USER ana PASSWORD 'secret'; GRANT CREATE ON SCHEMA a TO ana; CREATE SCHEMA team AUTHORIZATION ana"
)
ana = cluster.connect(1, "ana", "secret")
ana.execute("CREATE TABLE a.log (id int PRIMARY KEY); GRANT ALL ON a.log TO ana")
before = [attempt(ana, revoke)[:5] for revoke in REVOKES]
cluster.freshet("versions", "--raise")
for revoke in REVOKES:
    ana.execute(revoke)
after = [attempt(ana, use)[:5] for use in USES]
verdict(before == ["0A000"] * 3 and after == ["42501"] * 3, f"they gave {before}, and then the owner got {after}")
