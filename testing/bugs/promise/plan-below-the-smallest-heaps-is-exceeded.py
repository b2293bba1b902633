"""A cluster that has too many nodes for its memory starts all the same, and takes more than it was planned for.

Promise: P54, "No client or data makes a node die of memory", on a machine or in a container that has only that memory.
Steps: plan the 28 nodes of three sources for 4,000 MB. Load a million rows of 170 bytes into each source. Add up the nodes' anonymous resident memory meanwhile.
Expected: it never passes 4,000 MB.
Got: it does. No heap is planned under 128 MB, and the plan takes that from nobody.
"""

import os
import re
from pathlib import Path

from harness import Cluster, verdict

PLAN_MB, ROWS, BATCH = 4000, 1_000_000, 100_000
cluster = Cluster("--sources", "a,b,c", "--workers", "2", memory_mb=PLAN_MB)
statuses = [Path(f"/proc/{node['pid']}/status") for node in cluster.nodes()]
db = cluster.connect()
for source in "abc":
    db.execute(f"CREATE TABLE {source}.t (id bigint PRIMARY KEY, s text)")
peak = 0
for first in range(0, ROWS, BATCH):
    for source in "abc":
        with db.cursor().copy(f"COPY {source}.t FROM STDIN") as copy:
            copy.write("".join(f"{n}\t{os.urandom(80).hex()}\n" for n in range(first, first + BATCH)))
        peak = max(peak, sum(int(re.search(r"RssAnon:\s+(\d+)", file.read_text())[1]) for file in statuses) // 1024)
    if peak > PLAN_MB:
        break
verdict(peak <= PLAN_MB, f"the nodes took {peak} MB of a plan of {PLAN_MB}")
