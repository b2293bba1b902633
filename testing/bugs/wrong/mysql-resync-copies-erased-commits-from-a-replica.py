"""After a MySQL primary is restored, RESYNC takes its snapshot from a replica that still has the erased commits.

Promise: "a restore stops the source until RESYNC" (P295), which "accepts a loss, and takes a new snapshot". A SELECT from the source's
    tables "takes a fresh moment" of the primary (P293).
Steps: Freshet reads a listed replica. Two rows are committed. The primary is put back to a copy of its folder from before them, and commits
    two others. The replica is left as it is. The source stops, and RESYNC is run as it says. Then the primary commits one more row.
    In the control, the source lists no replica.
Expected: the source has the primary's rows, as the control has, or it stops and says why.
Got: it says "streaming", and has the erased rows for good. It lacks the primary's new ones, whose GTIDs count as taken.
Cause (read, and the control agrees): with no place, Route.choose takes a replica without hasSameLast, and Survey.isSoundReplica lets it be ahead
    in the primary's own series.
"""

import shutil
import time

from harness import SCRATCH, Cluster, attempt, until, verdict
from mysqls import Server


def state(name):
    return attempt(db, f"SELECT state, decoding_server, waiting_for FROM freshet.sources WHERE name = '{name}'")


def rows(name):
    return attempt(db, f"SELECT id::text FROM {name}.t ORDER BY 1")


def stop_primary():
    primary.process.terminate()
    primary.process.wait()


primary = Server(0, "--innodb-buffer-pool-size=32M")
replica = Server(1, "--innodb-buffer-pool-size=32M", source=primary)
primary.rows("CREATE TABLE shop.t (id int PRIMARY KEY)", "INSERT INTO shop.t VALUES (1)")
stop_primary()
shutil.copytree(primary.dir, SCRATCH / "backup")
primary.start()
replica.rows("STOP REPLICA", "CHANGE REPLICATION SOURCE TO SOURCE_CONNECT_RETRY = 15", "START REPLICA")
primary.rows("INSERT INTO shop.t VALUES (2)", "INSERT INTO shop.t VALUES (3)")
replica.catch_up(primary)
db = Cluster("--sources", "", "--workers", "1", memory_mb=3000).connect(
    options="-c statement_timeout=10s", prepare_threshold=None
)
db.execute(f"CREATE SOURCE plain FROM MYSQL (primary '{primary.url}')")
db.execute(f"CREATE SOURCE m FROM MYSQL (primary '{primary.url}', replicas '{replica.url}')")
assert until(lambda: rows("plain") == rows("m") == primary.rows("TABLE shop.t"), 60)

stop_primary()
shutil.rmtree(primary.dir)
shutil.copytree(SCRATCH / "backup", primary.dir)
primary.start()
primary.rows("INSERT INTO shop.t VALUES (4)", "INSERT INTO shop.t VALUES (5)")
for name in "plain", "m":
    assert until(lambda name=name: "RESYNC" in str(state(name)), 60), f"the restore was not noticed: {state(name)}"
    db.execute(f"ALTER SOURCE {name} RESYNC")
time.sleep(20)
primary.rows("INSERT INTO shop.t VALUES (6)")
truth = primary.rows("TABLE shop.t")
assert until(lambda: rows("plain") == truth, 30), f"the control has {rows('plain')}"
holds = until(lambda: (got := rows("m")) == truth or (isinstance(got, str) and state("m")[0][2]), 20)
verdict(
    holds,
    f"the source is {state('m')} with {rows('m')}; the primary has {truth}, and the replica {replica.rows('TABLE shop.t')}",
)
