"""A source that once went on from a loss under a clock that was ahead uses positions again after its next loss.

Promise: a source "never uses a position twice" (P5). After accept-loss it "goes on in a fresh range of positions" (operations/faults.md).
    "Under freshet.min_frontier a read waits until it reflects that frontier" (P23).
Steps: twice, two voters return on copies from before five commits, and the loss is accepted. The first time the voters' clock is an hour ahead.
    The control is an earlier loss, under right clocks.
Expected: the commit after each loss has a later position than the lost ones.
Got: after the last loss, the new commit has a lost one's position.
Cause (read, and the control agrees): Continuity.skipUsedPositions takes the greater of the next position and the primary's wall clock, though
    the gateway's testimony names the positions that were used.
"""

import shutil
import time

from clocks import going_by
from harness import SCRATCH, Cluster, attempt, last_position, until, verdict

VOTERS, rows = ["a-1", "a-2"], iter(range(1000))
cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=3500)
db, clock = cluster.connect(), SCRATCH / "clock"
db.execute("CREATE TABLE a.t (id int PRIMARY KEY)")


def commit():
    assert until(lambda: attempt(db, f"INSERT INTO a.t VALUES ({next(rows)})") == [], 40), attempt(db, "TABLE a.t")
    return last_position(db)


def lose_commits(offset):
    """Gives the last one's position, and that of the next commit. Meanwhile the source's voters have a clock that is off by so much."""
    commit()
    nodes = {node["name"]: node for node in cluster.nodes()}
    [
        cluster.kill(node)
        for node in nodes.values()
        if node["name"] == "a-3" or node["role"] in ("replica", "controller")
    ]
    for voter in VOTERS:
        cluster.pause(nodes[voter])
        shutil.copytree(cluster.dir / voter, SCRATCH / voter)
        cluster.resume(nodes[voter])
    lost = [commit() for _ in range(5)][-1]
    time.sleep(2)
    [cluster.kill(nodes[voter]) for voter in VOTERS]
    time.sleep(1)
    for voter in VOTERS:
        shutil.rmtree(cluster.dir / voter)
        shutil.move(SCRATCH / voter, cluster.dir / voter)
    clock.write_text(offset)
    plain, cluster.env = cluster.env, {**cluster.env, **going_by(clock)}
    for voter in [*VOTERS, "a-3"]:
        cluster.freshet("start", voter, check=False)
    cluster.env = plain
    cluster.up()
    assert until(lambda: "has lost commits" in str(attempt(db, "TABLE a.t")), 30), attempt(db, "TABLE a.t")
    cluster.freshet("accept-loss", "a")
    after = commit()
    clock.write_text("+0")
    print(offset, lost, after)
    return lost, after


for offset in "+0", "+0", "+1h":
    lost, after = lose_commits(offset)
    assert after > lost, "the control used a position again"
lost, after = lose_commits("+0")
verdict(after > lost, f"commits up to {lost} were lost, and the next has the position {after}")
