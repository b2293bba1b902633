"""A source that has lost a commit which a moment held answers without it and takes new writes, while the controller is away.

Promise: "A source that has lost commits which a moment held refuses requests with 57P03" (P131), and "wherever a node can tell, Freshet stops
    and says why" (assumptions.md). operations/faults.md describes the case.
Steps: with the replicas cut off and one voter down, a row is committed, and the controller takes a moment that holds it. Two voters return on copies
    from before it, the cut ends, and the gateways restart. The controller is paused while the source starts.
    In the control it is not.
Expected: the row, or a refusal, as in the control.
Got: the table is read without the row, and a new commit is acknowledged at the lost one's position. Once the controller wakes the source
    stops, and either way out loses one of the two commits.
Cause (read, and the control agrees): Continuity.askWitnesses takes the replicas' word after 1 s, though they never had the commit.
"""

import shutil
import subprocess
import time

from harness import SCRATCH, Cluster, attempt, until, verdict

VOTERS = ["a-1", "a-2"]


def after_a_loss(name, pauses):
    """What is read, the answer to a write, and the positions of the lost commit and of that one."""
    cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=3500, name=name)
    db = cluster.connect()
    db.execute("CREATE TABLE a.t (id int PRIMARY KEY); INSERT INTO a.t VALUES (1)")
    db.execute("CREATE MATERIALIZED VIEW v AS TABLE a.t")
    db.execute("TABLE v")
    nodes = {node["name"]: node for node in cluster.nodes()}
    cluster.freshet("fault", "isolate", *(node["name"] for node in nodes.values() if node["role"] == "replica"))
    cluster.kill(nodes["a-3"])
    for voter in VOTERS:
        cluster.pause(nodes[voter])
        shutil.copytree(cluster.dir / voter, SCRATCH / f"{name}-{voter}")
        cluster.resume(nodes[voter])
    assert until(lambda: attempt(db, "INSERT INTO a.t VALUES (2) ON CONFLICT DO NOTHING") == [], 30)
    lost = attempt(db, "SHOW freshet.last_commit")
    time.sleep(4)
    [cluster.kill(node) for node in nodes.values() if node["name"] in VOTERS or node["role"] == "gateway"]
    time.sleep(1)
    for voter in VOTERS:
        shutil.rmtree(cluster.dir / voter)
        shutil.copytree(SCRATCH / f"{name}-{voter}", cluster.dir / voter)
    cluster.freshet("fault", "heal", check=False)
    [cluster.freshet("start", gateway) for gateway in ("gateway-1", "gateway-2")]
    db = cluster.connect(options="-c statement_timeout=5s")
    controllers = [node for node in nodes.values() if node["role"] == "controller" and pauses]
    [cluster.pause(node) for node in controllers]
    starting = subprocess.Popen(
        ["./freshet", *cluster.START, "--dir", cluster.dir], env=cluster.env, stdout=subprocess.DEVNULL
    )
    until(lambda: isinstance(got := attempt(db, "TABLE a.t"), list) or "has lost commits" in got, 40)
    read, write = attempt(db, "SELECT id FROM a.t ORDER BY id"), attempt(db, "INSERT INTO a.t VALUES (3)")
    new = attempt(db, "SHOW freshet.last_commit")
    [cluster.resume(node) for node in controllers]
    until(lambda: "has lost commits" in str(attempt(db, "TABLE a.t")), 15)
    print(name, read, write, lost, new, "and then:", attempt(db, "TABLE a.t"))
    starting.terminate()
    starting.wait()
    cluster.down()
    return read, write, lost, new


assert after_a_loss("control", pauses=False)[0] != [(1,)], "the control read the table without the row"
read, write, lost, new = after_a_loss("paused", pauses=True)
verdict(read != [(1,)], f"row 2 was acknowledged at {lost}; then a read gave {read}, and a write {write or new}")
