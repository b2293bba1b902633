"""Many nodes that all hold data take more than a small plan of memory.

Promise: P54, on a machine or in a container that has only that memory.
Steps: plan the 28 nodes of three sources for 3,000 MB, in which they fit while they are idle. Load up to a million rows into each source, under a view each.
Expected: their anonymous resident memory never passes the plan.
Got: it does.
Cause: no heap is planned under 128 MB, and the plan takes that from nobody.
Control: BUG_CONTROL=1 plans for 8,000 MB.
"""

import os
import re
from pathlib import Path

from harness import Cluster, verdict

PLAN_MB, ROWS, BATCH = 8000 if os.environ.get("BUG_CONTROL") else 3000, 1_000_000, 20_000
cluster = Cluster("--sources", "a,b,c", "--workers", "2", memory_mb=PLAN_MB)
statuses = [Path(f"/proc/{node['pid']}/status") for node in cluster.nodes()]


def taken():
    return sum(int(re.search(r"RssAnon:\s+(\d+)", file.read_text())[1]) for file in statuses) // 1024


idle = peak = taken()
db = cluster.connect()
for source in "abc":
    db.execute(f"CREATE TABLE {source}.t (id bigint PRIMARY KEY, s text)")
    db.execute(f"CREATE MATERIALIZED VIEW of_{source} AS TABLE {source}.t")
for first in range(0, ROWS, BATCH):
    for source in "abc":
        with db.cursor().copy(f"COPY {source}.t FROM STDIN") as copy:
            copy.write("".join(f"{n}\t{os.urandom(80).hex()}\n" for n in range(first, first + BATCH)))
    if (peak := max(peak, taken())) > PLAN_MB:
        break
verdict(peak <= PLAN_MB, f"of a plan of {PLAN_MB} MB, the nodes took {idle} when idle, and then {peak}")
