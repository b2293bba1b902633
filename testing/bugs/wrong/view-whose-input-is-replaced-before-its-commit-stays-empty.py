"""A view is empty for good, and says that it is fresh, if the view that it reads comes to use now() before its own CREATE commits.

Promise (P10, P9): a view's contents equal a recomputation at its frontier, which has an entry for each source and for now().
Steps, with no fault: one client runs BEGIN; CREATE MATERIALIZED VIEW d AS SELECT * FROM v. Another replaces v by a definition that uses
  now(). The first commits. A row is written, and both views are read at that commit.
Expected: d has the rows of v, or the COMMIT gets 40001.
Got: d has no rows, at a frontier with no `time`, and with a small lag.
Cause: as in crash-replacing-a-view-and-creating-its-dependent-kills-the-workers.py. Leadership.whenUsable (controller/Leadership.java:266)
  takes the birth moment from the sources that d was bound to, not from those that CatalogEdit.create (CatalogEdit.java:191) gave it.
Repeats: 2 of 2, and once in a probe, on 890bf751. Control: CONTROL=1 commits d before v is replaced, and is OK.
"""

import os
import time

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "a", "--workers", "2", memory_mb=4000)
one, two = cluster.connect(1), cluster.connect(2)
one.execute("CREATE TABLE a.t (id int PRIMARY KEY, at timestamptz)")
one.execute("INSERT INTO a.t VALUES (1, now())")
one.execute("CREATE MATERIALIZED VIEW v AS SELECT id FROM a.t")
assert attempt(one, "SELECT * FROM v") == [(1,)]

one.execute("BEGIN; CREATE MATERIALIZED VIEW d AS SELECT * FROM v")
if os.environ.get("CONTROL"):
    one.execute("COMMIT")
two.execute("CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT id FROM a.t WHERE at > now() - interval '1 day'")
if str(committed := attempt(one, "COMMIT")).startswith("40001"):
    verdict(True, committed)
time.sleep(5)
one.execute("INSERT INTO a.t VALUES (2, now())")
one.execute(
    f"SET statement_timeout = '30s'; SET freshet.min_frontier = '{attempt(one, 'SHOW freshet.last_commit')[0][0]}'"
)
v, d = (
    (attempt(one, f"SELECT * FROM {view} ORDER BY 1"), attempt(one, "SHOW freshet.frontier")[0][0]) for view in "vd"
)
assert v[0] == [(1,), (2,)], v
verdict(d[0] == v[0] and "time:" in d[1], f"v is {v}, and d, which is SELECT * FROM v, is {d}")
