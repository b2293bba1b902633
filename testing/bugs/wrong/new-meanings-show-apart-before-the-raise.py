"""Until the version is raised, a name's old and new meanings show side by side.

Promise: P104 (a name passes at one moment, through every gateway); P162 (a function and its views switch together); P76.
Steps: start a cluster of 0.4.0 with this release. Replace a function while its view can't fill, and read both. Swap two views while
  gateway-2 is cut off with the stores, and read the name through both gateways. Swap a role's view for a superuser's copy, and revoke
  the role's right to the table. Swap once more while gateway-2 is stopped, which must work.
Expected: one meaning, or a refusal. Got: both meanings twice, and rows after the REVOKE.
Cause: the fixes for these needed records of version 6. 0.4.0 has the bugs too.
"""

import threading

from harness import Cluster, attempt, release, until, verdict

SCORE = "CREATE OR REPLACE FUNCTION score(n int) RETURNS int RETURN n * "
SWAP = "ALTER TABLE live RENAME TO spare; ALTER TABLE next RENAME TO live; ALTER TABLE spare RENAME TO next"

cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=4000, launcher=release("c3e0c946"))
cluster.down()
cluster.launcher = "./freshet"
cluster.up()
first, second = cluster.connect(1), cluster.connect(2)
first.execute("CREATE TABLE a.t (n int PRIMARY KEY); INSERT INTO a.t VALUES (1)")
first.execute(SCORE + "1")
first.execute("CREATE MATERIALIZED VIEW live AS SELECT score(n) FROM a.t")
first.execute("CREATE MATERIALIZED VIEW next AS SELECT -n FROM a.t")
second.execute("SELECT FROM live, next")

worker = cluster.nodes(role="worker")[0]
cluster.pause(worker)
replacement = threading.Thread(target=first.execute, args=(SCORE + "2",))
replacement.start()
assert until(lambda: "2" in str(attempt(second, "SELECT pg_get_functiondef('score'::regproc)")), 60)
during = attempt(second, "SELECT score(1) = score FROM live")
cluster.resume(worker)
replacement.join()
assert attempt(second, "SELECT score(1), score FROM live") == [(2, 2)]

cluster.freshet("fault", "isolate", "gateway-2", *(node["name"] for node in cluster.nodes(role="store")))
swap = attempt(first, SWAP)
named = attempt(first, "SELECT definition LIKE '%score%' FROM pg_matviews WHERE matviewname = 'live'")
shown = attempt(second, "TABLE live")
cluster.freshet("fault", "heal")

first.execute(
    "CREATE USER alice PASSWORD 'secret'; GRANT SELECT ON a.t TO alice; GRANT CREATE ON SCHEMA public TO alice"
)
alice = cluster.connect(1, "alice", "secret")
alice.execute("CREATE MATERIALIZED VIEW model AS TABLE a.t; CREATE MATERIALIZED VIEW report AS TABLE model")
attempt(
    first,
    """CREATE MATERIALIZED VIEW twin AS TABLE a.t; GRANT SELECT ON twin TO alice;
    ALTER TABLE model RENAME TO aside; ALTER TABLE twin RENAME TO model""",
)
first.execute("REVOKE SELECT ON a.t FROM alice")
revoked = attempt(alice, "TABLE report")

cluster.kill(cluster.nodes(name="gateway-2")[0])
first.execute(SWAP)
verdict(
    during != [(False,)] and (named == [(True,)] or shown != [(2,)]) and str(revoked).startswith("42501"),
    f"function and view agree: {during}; the swap gave {swap}, and gateway-2 {shown}; the revoked role got {revoked}",
)
