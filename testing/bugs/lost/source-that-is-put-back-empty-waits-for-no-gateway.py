"""A source whose voters return on copies from before its first commit doesn't wait for the paused gateway that saw its commits.

Promise: "A source that lacks a commit which a running gateway has seen stops, until accept-loss" (P8), and "when most of its voters have
    restarted, a source takes no requests until it has heard from every gateway" (operations/faults.md).
Steps: a table is made, and the voters' folders are copied. Gateway 1 acknowledges a row. No view reads the source. The voters return on the
    copies while gateway 1 is paused and gateway 2 restarts. A client of gateway 2 reads the table and writes to it. In the control the table
    had a row when the folders were copied.
Expected: a refusal, as in the control.
Got: the table is read as empty, and a new commit is acknowledged. Once gateway 1 wakes, the source stops.
Cause (read, and the control agrees): Continuity.check takes a null bookmark and an empty log for a source that has never served, and waives
    the gateways. But HistoryWatch.examine sends null too, for a source that is known to have forgotten commits and that no view reads.
"""

import contextlib
import shutil
import subprocess
import time

import psycopg
from harness import SCRATCH, Cluster, attempt, until, verdict

VOTERS = ["a-1", "a-2", "a-3"]


def connect_to_the_second(cluster):
    with contextlib.suppress(psycopg.Error):
        return cluster.connect(2, options="-c statement_timeout=15s")


def after_a_loss(name, had_a_row):
    """What gateway 2 reads, and the answer to its write."""
    cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=3500, name=name)
    one = cluster.connect(1)
    one.execute("CREATE TABLE a.t (id int PRIMARY KEY)")
    one.execute("INSERT INTO a.t VALUES (1)" if had_a_row else "TABLE a.t")
    nodes = {node["name"]: node for node in cluster.nodes()}
    for voter in VOTERS:
        cluster.pause(nodes[voter])
        shutil.copytree(cluster.dir / voter, SCRATCH / f"{name}-{voter}")
        cluster.resume(nodes[voter])
    assert until(lambda: attempt(one, "INSERT INTO a.t VALUES (2) ON CONFLICT DO NOTHING") == [], 30)
    time.sleep(2)
    cluster.pause(nodes["gateway-1"])
    [cluster.kill(nodes[node]) for node in [*VOTERS, "gateway-2"]]
    time.sleep(1)
    for voter in VOTERS:
        shutil.rmtree(cluster.dir / voter)
        shutil.copytree(SCRATCH / f"{name}-{voter}", cluster.dir / voter)
    starts = [
        subprocess.Popen(["./freshet", "start", node, "--dir", cluster.dir], env=cluster.env, stdout=subprocess.DEVNULL)
        for node in [*VOTERS, "gateway-2"]
    ]
    two = until(lambda: connect_to_the_second(cluster), 90)
    until(lambda: isinstance(got := attempt(two, "TABLE a.t"), list) or "waits for gateway-1" in got, 40)
    read, write = attempt(two, "TABLE a.t"), attempt(two, "INSERT INTO a.t VALUES (3)")
    cluster.resume(nodes["gateway-1"])
    until(lambda: "has lost commits" in str(attempt(two, "TABLE a.t")), 15)
    print(name, read, write, "and then:", attempt(two, "TABLE a.t"))
    [start.wait() for start in starts]
    cluster.down()
    return read, write


assert "waits for gateway-1" in after_a_loss("control", had_a_row=True)[0], "the control didn't wait"
read, write = after_a_loss("empty", had_a_row=False)
verdict(
    isinstance(read, str), f"row 2 was acknowledged; gateway 2 read {read}, and its write gave {write or 'success'}"
)
