"""A cluster of the last release that has met view-whose-input-is-replaced-before-its-commit is not mended by this one: its workers go on crashing, also after its backup is restored.

Promise: P94, P62, P55; P18 and P84 (one view harms no neighbour).
Steps: with 6086a119, one client runs BEGIN; CREATE MATERIALIZED VIEW m AS SELECT * FROM v; CREATE MATERIALIZED VIEW d AS SELECT * FROM m. Another replaces v, so that it reads
  source b in place of a. The first commits, and that release's workers begin to crash, which is the bug that this release fixes. Back up, `down`, and `up` with this release, three times.
  Then restore the backup with --new-history.
Expected: the cluster starts, and m and d are planned again like every view, or fail by themselves.
Got: both workers keep ending with "frontier a:1 lacks source b" (Gate.java:200), and no view answers, the bystander included (57014 after 20 s each). The same in the new history.
  If a worker ends before `up` returns, that fails with "worker-1 stopped with status 70" and stops all nodes (3 of 5 tries).
Cause: CatalogEdit.create (plan/.../CatalogEdit.java:225) keeps the wrong `sources` of a view that an earlier release logged or backed up, and workers are given that outdated definition
  until its renewal has switched. They die before that.
Repeated: 3 of 3 upgrades and 2 of 2 restores at 521853ec. Control: CONTROL=1 commits before v is replaced, and is OK.
"""

import os
import time

from harness import PORT, SCRATCH, Cluster, attempt, release, verdict

old = release("6086a119")
cluster = Cluster("--sources", "a,b", "--workers", "2", memory_mb=4000, launcher=old)
one, two = cluster.connect(1), cluster.connect(2)
for n, source in enumerate("ab"):
    one.execute(f"CREATE TABLE {source}.t (id int PRIMARY KEY); INSERT INTO {source}.t VALUES ({n})")
one.execute("CREATE MATERIALIZED VIEW bystander AS SELECT id FROM a.t")
one.execute("CREATE MATERIALIZED VIEW v AS SELECT id FROM a.t")
one.execute("BEGIN; CREATE MATERIALIZED VIEW m AS SELECT * FROM v; CREATE MATERIALIZED VIEW d AS SELECT * FROM m")
if os.environ.get("CONTROL"):
    one.execute("COMMIT")
two.execute("CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT id FROM b.t")
one.execute("COMMIT")
time.sleep(3)
cluster.freshet("backup", "--to", str(SCRATCH / "backup"))
cluster.down()
cluster.launcher = "./freshet"
faults = []


def starts(*words):
    done = cluster.freshet(*words, check=False)
    if done.returncode:
        faults.append(f"{words[0]}: {done.stderr.strip()[-160:]}")
        return False
    db = cluster.connect(options="-c statement_timeout=20000")
    rows = {view: attempt(db, f"SELECT * FROM {view}") for view in ("bystander", "v", "d")}
    print(words[0], rows, flush=True)
    if rows["bystander"] != [(0,)] or rows["v"] != [(1,)] or not (rows["d"] == [(1,)] or "55000" in rows["d"]):
        faults.append(f"after {words[0]}: {rows}")
    return True


any(starts("up") for _ in range(3))
cluster.down()
cluster.dir = SCRATCH / "new"
starts("restore", "--from", str(SCRATCH / "backup"), "--new-history", "--port", str(PORT))
verdict(not faults, "; ".join(faults) or "the cluster started, and so did its backup")
