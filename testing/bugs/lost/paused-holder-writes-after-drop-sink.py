"""A paused gateway commits after DROP SINK was answered, and overwrites what the user has since written.

Promise: P194, "DROP SINK leaves the target as it is", and P50.
Steps: the user locks the sink's table, so the sink's next transaction waits. The sink's gateway is paused, and the other answers
  DROP SINK. The user then updates the row and commits, and the gateway is resumed. Up to three rounds.
Expected: the user's value stays, or DROP SINK is not answered with success. Got: the dropped sink's value replaces it.
Cause: DROP SINK and STOP change only the catalog. Nothing ends the holder's session or changes its stamp in freshet_progress, and
  PostgresTarget.transact commits without asking SinkJob.isWanted.
"""

import os
import time

from harness import Cluster, Postgres, attempt, until, verdict

server, cluster = Postgres(), Cluster("--sources", "s", "--workers", "1", memory_mb=4000)
db, target, user = cluster.connect(), server.connect(), server.connect()
gateways = {node["name"]: node for node in cluster.nodes(role="gateway")}
db.execute("CREATE TABLE s.t (id int PRIMARY KEY, note text); INSERT INTO s.t VALUES (1, 'first')")
db.execute("CREATE MATERIALIZED VIEW v AS TABLE s.t")
for name in "a", "b", "c":
    db.execute(f"CREATE SINK {name} FROM v INTO POSTGRES (url '{server.url}', table '{name}', key (id))")
    assert until(lambda name=name: attempt(target, f"SELECT count(*) FROM {name}") == [(1,)], 60), (
        "the first load never came"
    )
    holder = until(lambda: db.execute("SELECT gateway FROM freshet.sinks").fetchone()[0], 10)
    other = cluster.connect(2 if holder == "gateway-1" else 1)
    other.execute("SET statement_timeout = '20s'")
    user.execute(f"BEGIN; LOCK TABLE {name} IN EXCLUSIVE MODE")
    db.execute(f"UPDATE s.t SET note = 'of sink {name}'")
    assert until(lambda: attempt(target, "SELECT 1 FROM pg_locks WHERE NOT granted"), 20), "the sink never waited"
    if not os.environ.get("BUG_CONTROL"):
        cluster.pause(gateways[holder])
    if refusal := attempt(other, f"DROP SINK {name}"):
        verdict(True, refusal)
    time.sleep(1)
    user.execute(f"UPDATE {name} SET note = 'mine'; COMMIT")
    time.sleep(1)
    cluster.resume(gateways[holder])
    if until(lambda name=name: attempt(target, f"TABLE {name}") != [(1, "mine")], 3):
        verdict(False, f"after DROP SINK the user stored 'mine', and the table has {attempt(target, f'TABLE {name}')}")
verdict(True, "the user's value stayed in three rounds")
