"""A source that has lost a commit answers without it and takes new writes, if the gateway that saw it is paused for a few seconds.

Promise: "A source that lacks a commit which a running gateway has seen stops, until accept-loss" (P8). "No answer's rows depend on any
    timeout", and "wherever a node can tell, Freshet stops and says why" (assumptions.md). operations/faults.md describes the 2 s.
Steps: two voters return on copies from before a commit that gateway 1 acknowledged, and that no moment held. Gateway 1 is paused while they
    and gateway 2 start. A client of gateway 2 reads the table and writes to it. In the control, gateway 1 is not paused.
Expected: the row, or a refusal, as in the control.
Got: the table is read without the row, and a new commit is acknowledged at the lost one's position. Once gateway 1 wakes the source stops,
    and either way out loses one of the two commits.
Cause (read, and the control agrees): Testimonies.PATIENCE ends the wait for the gateways after 2 s, and Continuity.endDoubt then goes on.
"""

import contextlib
import shutil
import subprocess
import time

import psycopg
from harness import SCRATCH, Cluster, attempt, until, verdict

VOTERS = ["a-1", "a-2"]


def connect_to_the_second(cluster):
    with contextlib.suppress(psycopg.Error):
        return cluster.connect(2, options="-c statement_timeout=5s")


def after_a_loss(name, pauses):
    """What gateway 2 reads, the answer to its write, and the positions of the lost commit and of that one."""
    cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=3500, name=name)
    one = cluster.connect(1)
    one.execute("CREATE TABLE a.t (id int PRIMARY KEY); INSERT INTO a.t VALUES (1)")
    nodes = {node["name"]: node for node in cluster.nodes()}
    away = [
        node
        for node in nodes.values()
        if node["name"] in ("a-3", "gateway-2") or node["role"] in ("replica", "controller")
    ]
    [cluster.kill(node) for node in away]
    for voter in VOTERS:
        cluster.pause(nodes[voter])
        shutil.copytree(cluster.dir / voter, SCRATCH / f"{name}-{voter}")
        cluster.resume(nodes[voter])
    assert until(lambda: attempt(one, "INSERT INTO a.t VALUES (2) ON CONFLICT DO NOTHING") == [], 30)
    lost = attempt(one, "SHOW freshet.last_commit")
    time.sleep(2)
    [cluster.kill(nodes[voter]) for voter in VOTERS]
    time.sleep(1)
    for voter in VOTERS:
        shutil.rmtree(cluster.dir / voter)
        shutil.copytree(SCRATCH / f"{name}-{voter}", cluster.dir / voter)
    if pauses:
        cluster.pause(nodes["gateway-1"])
    starting = subprocess.Popen(
        ["./freshet", *cluster.START, "--dir", cluster.dir], env=cluster.env, stdout=subprocess.DEVNULL
    )
    two = until(lambda: connect_to_the_second(cluster), 90)
    until(lambda: isinstance(got := attempt(two, "TABLE a.t"), list) or "has lost commits" in got, 30)
    read, write = attempt(two, "SELECT id FROM a.t ORDER BY id"), attempt(two, "INSERT INTO a.t VALUES (3)")
    new = attempt(two, "SHOW freshet.last_commit")
    cluster.resume(nodes["gateway-1"])
    until(lambda: "has lost commits" in str(attempt(two, "TABLE a.t")), 15)
    print(name, read, write, lost, new, "and then:", attempt(two, "TABLE a.t"))
    starting.terminate()
    starting.wait()
    cluster.down()
    return read, write, lost, new


assert after_a_loss("control", pauses=False)[0] != [(1,)], "the control read the table without the row"
read, write, lost, new = after_a_loss("paused", pauses=True)
verdict(read != [(1,)], f"row 2 was acknowledged at {lost}; gateway 2 read {read}, and its write gave {write or new}")
