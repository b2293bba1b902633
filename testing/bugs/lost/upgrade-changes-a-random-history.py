"""An upgrade changes the tables, views, indexes or grants that racing DDL has left on an earlier release.

Promise: P94 ("A folder or backup of any release opens whole in every later one"); P1; P50; P76.
Steps: three sessions send random DDL to each of RELEASES in turn (0.3.0, or for example 0.2.0,0.3.0), with SEED. Stop, and upgrade. A voter
of the controller is killed before the end and another is emptied, so that they get the old log from their peer.
Expected: each role reads the same as before the stop, whichever voter leads.
Got: tables and views are missing or have other rows, and revoked grants are back.
Cause: the old log was replayed by the new release's rules.
Control: BUG_CONTROL=1 starts the last release again.
"""

import os
import shutil

from harness import Cluster, release, until, verdict
from histories import RELEASES, History

launchers = [release(RELEASES[name]) for name in os.environ.get("RELEASES", "0.3.0").split(",")]
cluster = Cluster("--sources", "a,b", "--workers", "2", memory_mb=4500, launcher=launchers[0])
history = History(cluster, int(os.environ.get("SEED", 1)))
for launcher in launchers:
    if launcher != cluster.launcher:
        cluster.down()
        cluster.launcher = launcher
        cluster.up()
    history.run(12, alters_postgres=launcher != launchers[0])
    if launcher == launchers[-1]:
        behind = cluster.nodes(role="controller", leader=False)[0]
        cluster.kill(behind)
    history.run(12, alters_postgres=False)
before = history.state()

cluster.down()
if not os.environ.get("BUG_CONTROL"):
    cluster.launcher = "./freshet"
cluster.up()
states = [history.state()]
emptied = cluster.nodes(role="controller", leader=False)[-1]
cluster.kill(emptied)
shutil.rmtree(cluster.dir / emptied["name"])
cluster.up()
leaders = set()
for _ in range(8):
    [leader] = until(lambda: cluster.nodes(role="controller", leader=True), 60)
    states.append(history.state())
    leaders.add(leader["name"])
    if emptied["name"] in leaders and behind["name"] in leaders:
        break
    for node in leader, *cluster.nodes(role="gateway"):
        cluster.kill(node)
    cluster.up()
differences = {key: (before[key], state[key]) for state in states for key in before if state[key] != before[key]}
verdict(not differences, f"under the leaders {sorted(leaders)}, the differences are {differences}")
