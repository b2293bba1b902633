"""An upgrade must not shrink the workers of a default cluster on 6,000 MB, and stop a window view that it kept before.

Promise: P62 and P94, a folder "opens with all its rows and views". A window's partition can't spill, and its limit is 2/5 of the heap: 153 MB, down from 360.
Steps: on the earlier build (RELEASE_LAUNCHER, or 890bf751), a default cluster with FRESHET_MEMORY_MB=6000, 700,000 rows of 110 bytes, and a view with a running sum and lag(). It answers. Stop it, and start it with this build.
Expected: the same row. Got: 54000, "needs more than its limit of 153 MB of memory". The changelog warns of it since fb2cdc9b.
Cause: for a while, MemoryPlan.heapMb took all floors from the workers. By that formula, 28 nodes: 7,000 MB 1116 -> 634, and 8,000 MB 1330 -> 940.
Control: side by side, a fresh 890bf751 cluster fills and answers this view, where the new plan gives 54000. 400,000 rows fit in both. CONTROL=1 (6086a119 again) is NOT clean:
the view still reads, with no 54000, but the insert before the first row had not shown after 60 s (57014), which was not looked into.
"""

import os
import subprocess

from harness import SCRATCH, Cluster, attempt, verdict

old = os.environ.get("RELEASE_LAUNCHER")
if not old:
    subprocess.run(f"git clone -q . {SCRATCH}/old && git -C {SCRATCH}/old checkout -q 890bf751", shell=True, check=True)
    old = f"{SCRATCH}/old/freshet"
cluster = Cluster(memory_mb=6000, launcher=old)
db = cluster.connect(options="-c statement_timeout=90000")
db.execute("CREATE TABLE orders.t (id int PRIMARY KEY, x int, s text)")
for first in range(0, 700_000, 50_000):
    with db.cursor().copy("COPY orders.t FROM STDIN") as copy:
        copy.write("".join(f"{n}\t{n % 97}\t{os.urandom(50).hex()}\n" for n in range(first, first + 50_000)))
db.execute(
    "CREATE MATERIALIZED VIEW v AS SELECT count(*) c, max(r) m, max(length(l)) l"
    " FROM (SELECT sum(x) OVER (ORDER BY id) r, lag(s) OVER (ORDER BY id) l FROM orders.t) z"
)
before = db.execute("SELECT c FROM v").fetchall()
cluster.down()
cluster.launcher = old if os.environ.get("CONTROL") else "./freshet"
cluster.up()
db = cluster.connect(options="-c statement_timeout=60000")
db.execute("INSERT INTO orders.t VALUES (-1, 1, 'x')")
db.execute(f"SET freshet.min_frontier = '{db.execute('SHOW freshet.last_commit').fetchone()[0]}'")
after = attempt(db, "SELECT c FROM v")
why = attempt(cluster.connect(options="-c statement_timeout=10000"), "SELECT c FROM v")
verdict(
    after == [(700_001,)],
    f"the view gave {before}, and after the restart and an insert {after}, or without min_frontier {why}",
)
