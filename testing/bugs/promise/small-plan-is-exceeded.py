"""A cluster stays within the memory that it was planned for.

Promise: P54, "No client or data makes a node die of memory", on a machine or in a container that has only that memory.
Steps: plan 18 nodes for 4,000 MB. Load 3 million rows of 170 bytes, and join them to themselves in a view. Add up the nodes' anonymous resident memory meanwhile.
Expected: it never passes 4,000 MB.
Got: it passes that while the view fills, and goes on to about 4,600 MB. No heap is planned under 128 MB, and such a node takes 350 to 430 MB once it spills.
"""

import os
import re
import threading
import time
from pathlib import Path

from harness import Cluster, attempt, verdict

PLAN_MB, ROWS, BATCH = 4000, 3_000_000, 100_000
cluster = Cluster("--sources", "a", "--workers", "2", memory_mb=PLAN_MB)
statuses = [Path(f"/proc/{node['pid']}/status") for node in cluster.nodes()]
db = cluster.connect()
db.execute("CREATE TABLE a.t (id bigint PRIMARY KEY, k bigint, s text)")
answers = []


def load():
    for first in range(0, ROWS, BATCH):
        with db.cursor().copy("COPY a.t FROM STDIN") as copy:
            ids = range(first, first + BATCH)
            copy.write("".join(f"{n}\t{n * 7919 % 1000003}\t{os.urandom(75).hex()}\n" for n in ids))
    db.execute("CREATE MATERIALIZED VIEW j AS SELECT x.id, y.s FROM a.t x JOIN a.t y ON y.id = x.k")
    db.execute("SET statement_timeout = '300s'")
    answers.append(attempt(db, "SELECT count(*) FROM j"))


loader = threading.Thread(target=load, daemon=True)
loader.start()
peak = 0
while loader.is_alive() and peak <= PLAN_MB:
    peak = max(peak, sum(int(re.search(r"RssAnon:\s+(\d+)", file.read_text())[1]) for file in statuses) // 1024)
    time.sleep(0.3)
assert peak > PLAN_MB or answers == [[(ROWS,)]], f"the view gave {answers}"
verdict(peak <= PLAN_MB, f"the nodes took {peak} MB of a plan of {PLAN_MB}")
