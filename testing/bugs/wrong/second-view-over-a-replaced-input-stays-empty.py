"""A new view over another new view stays empty for good, or stops the workers, if what that one reads is replaced before they commit.

Promise (P10, P9): a view's contents equal a recomputation at its frontier.
Steps, with no fault: one client runs BEGIN; CREATE MATERIALIZED VIEW m AS SELECT * FROM v; CREATE MATERIALIZED VIEW d AS SELECT * FROM m.
  Another replaces v by a definition with other sources: 1. it adds now(); 2. it reads source b instead. The first commits.
Expected: d has the rows of v, or the COMMIT gets 40001.
Got: 1. d is empty, at a frontier with no `time`; 2. reads of d time out, and both workers log exceptions.
Cause: plan/CatalogEdit.java, create(ViewDef): `plan.equals(view.plan()) ? view : ...`. d's plan is unchanged, as m keeps its id, so d keeps
  the sources that it was bound with, though m has got others. The sources must always be next.sourcesOf(plan).
In 2 an unrelated view stops too. Repeats: 2 of 2 runs. Control: CONTROL=1 commits before v is replaced, and is OK.
"""

import os
import time

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "a,b", "--workers", "2", memory_mb=4000)
one, two = cluster.connect(1), cluster.connect(2)
two.execute("SET statement_timeout = '10s'")
for source in "ab":
    one.execute(
        f"CREATE TABLE {source}.t (id int PRIMARY KEY, at timestamptz); INSERT INTO {source}.t VALUES (1, now())"
    )
one.execute("CREATE MATERIALIZED VIEW bystander AS SELECT count(*) FROM a.t")
found, holds = [], True
for n, query in enumerate(("SELECT id FROM a.t WHERE at > now() - interval '1 day'", "SELECT id FROM b.t")):
    one.execute(f"CREATE MATERIALIZED VIEW v{n} AS SELECT id FROM a.t")
    one.execute(
        f"BEGIN; CREATE MATERIALIZED VIEW m{n} AS SELECT * FROM v{n}; CREATE MATERIALIZED VIEW d{n} AS SELECT * FROM m{n}"
    )
    if os.environ.get("CONTROL"):
        one.execute("COMMIT")
    two.execute(f"CREATE OR REPLACE MATERIALIZED VIEW v{n} AS {query}")
    if str(attempt(one, "COMMIT")).startswith("40001"):
        continue
    time.sleep(5)
    one.execute(f"INSERT INTO a.t VALUES ({n + 2}, now())")
    time.sleep(3)
    v, d, other = (attempt(two, f"SELECT * FROM {view} ORDER BY 1") for view in (f"v{n}", f"d{n}", "bystander"))
    holds &= v == d
    found.append(f"v is {v}, d is {d}, and a count of {n + 2} rows is {other}")
verdict(holds, f"{found}; logs with exceptions: {cluster.logs_with('Exception')}")
