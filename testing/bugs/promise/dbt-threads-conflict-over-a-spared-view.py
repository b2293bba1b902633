"""Two threads of dbt that build different models get 40001, if a third model reads both.

Promise: P72; docs/guides/definitions.md, "dbt".
Steps: "north" and "south" read "staged", and "report" reads both. Build "staged" again, and then the two side by side: unchanged, with one
  changed, and with both changed.
Expected: both commit, as in PostgreSQL, where the CASCADE has dropped "report" by then. Got: 40001 for the second.
Cause: each had a premise on the mark and the version of "report", which the other ended.
"""

from functools import partial

import psycopg
from harness import Cluster, verdict
from models import build_materialized, build_view

cluster = Cluster("--sources", "s", "--workers", "1", memory_mb=3000)
one, two = cluster.connect(), cluster.connect(2)
one.execute("CREATE TABLE s.t (n int PRIMARY KEY); INSERT INTO s.t VALUES (1)")
for run, (north, south) in enumerate([(1, 1), (1, 1), (2, 1), (2, 2), (3, 3)]):
    build_view(one, "staged", "SELECT n FROM s.t", exists=run > 0)
    other_thread = partial(build_view, two, "south", f"SELECT n * {south} AS n FROM staged", exists=False)
    try:
        build_view(one, "north", f"SELECT n * {north} AS n FROM staged", exists=False, before_commit=other_thread)
    except psycopg.Error as error:
        verdict(False, f"run {run} gave {error.sqlstate} {error}")
    build_materialized(one, "report", "SELECT north.n + south.n AS n FROM north, south")
    if (rows := one.execute("TABLE report").fetchall()) != [(north + south,)]:
        verdict(False, f"run {run} left {rows}")
verdict(True, "every run committed")
