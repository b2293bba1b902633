"""Nothing bounds the catalog, which every controller, gateway and capture node holds and copies whole. A big one kills the controllers.

Promise 7: no client or data makes a node die of memory, and whatever a cluster has accepted, it can start again with.

Steps: create up to 24 tables, each with a default of 12 MB, until a node dies or a statement is refused with 54000 or 53200. Stop and start the cluster.
Expected: a refusal, and a cluster that starts again and lets a table be dropped.
Got: after about 130 MB all three controllers die, and they die again after the restart.

The longer failure timeout only keeps elections from slowing the statements down.
"""

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "a", "--set", "consensus.failure_timeout_ms=4000")
accepted = 0
for i in range(24):
    try:
        answer = attempt(
            cluster.connect(), f"CREATE TABLE a.t{i} (id int PRIMARY KEY, body text DEFAULT repeat('x', 12000000))"
        )
    except Exception:
        break
    accepted += answer == []
    if str(answer).startswith(("54000", "53200")) or any(
        node.startswith("controller") for node in cluster.logs_with("The node ended")
    ):
        break
dead = cluster.logs_with("The node ended")

cluster.down()
for log in (cluster.dir / "logs").glob("*.log"):
    log.unlink()
started = cluster.freshet("up", check=False)
try:
    dropped = attempt(cluster.connect(connect_timeout=20), "DROP TABLE a.t0")
except Exception:
    dropped = "no connection"
again = cluster.logs_with("The node ended")
verdict(
    not dead and not again and started.returncode == 0 and dropped == [],
    f"{accepted} tables accepted; died: {dead or 'none'}; up said: {started.stderr.strip()[:150] or 'ok'}; died again: {again or 'none'}; DROP got {dropped or 'through'}",
)
