"""One flipped bit in a spilled table of over 128 MB stops its node at every start, and so keeps the whole cluster from coming up.

Promise: a node that returns on a damaged disk catches up. Damage that is found in the background stops the node, which
"is started again, and verifies every file first".
Steps: load 220 MB, which spill. Stop the cluster. Flip one bit in the biggest saved file of one replica. Run `up` three times.
Expected: by the second or third start the damaged checkpoints have been dropped, and the cluster serves every row.
Got: each `up` fails with "a-r1 stopped with status 70 ... cannot write ...: block checksum mismatch", and takes the other nodes down.
Cause: so big a map is verified only 5 s after the start. Before that the replayed log spills, and RocksDB's compaction meets the bit.
RocksMap.write then throws without RocksMaps.reportDamage, so `damage-was-found` is never written, and the next start does the same.

The settings only see to it that a compaction is due early in the replay. A voter has failed in the same way.
With BUG_CONTROL=1 no bit is flipped.
"""

import os
import random
import time
from pathlib import Path

from harness import Cluster, attempt, verdict

ROWS, BATCH = 110_000, 1000
settings = "--set=storage.memory_bytes=4MB", "--set=source.replica_checkpoint_bytes=160MB"
cluster = Cluster("--sources", "a", "--workers", "2", *settings)
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY, pad bytea)")
noise = random.Random(3)
for first in range(0, ROWS, BATCH):
    with db.cursor().copy("COPY a.t FROM STDIN (FORMAT binary)") as copy:
        copy.set_types(["int4", "bytea"])
        for key in range(first, first + BATCH):
            copy.write_row((key, noise.randbytes(2000)))
time.sleep(5)
nodes = cluster.nodes(role="replica")[:1]
cluster.down()
for node in [] if os.environ.get("BUG_CONTROL") else nodes:
    saved = [file for file in Path(node["dir"]).rglob("*.sst") if "scratch" not in file.parts]
    biggest = max(saved, key=lambda file: file.stat().st_size)
    with biggest.open("r+b") as file:
        file.seek(biggest.stat().st_size // 2)
        byte = file.read(1)[0]
        file.seek(-1, os.SEEK_CUR)
        file.write(bytes([byte ^ 1]))
failures = []
while len(failures) < 3 and (done := cluster.freshet("up", check=False)).returncode:
    failures.append(done.stderr.split(" (see")[0] + (", cannot write" if "cannot write" in done.stderr else ""))
if len(failures) == 3:
    verdict(False, f"the cluster does not start: {failures}")
got = attempt(cluster.connect(options="-c statement_timeout=90s"), "SELECT count(*), sum(length(pad)) FROM a.t")
verdict(got == [(ROWS, 2000 * ROWS)], f"{got}, after {failures}")
