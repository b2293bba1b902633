"""A gateway that was cut off for a moment shows later commits by a dropped view or function, whose name now means another.

Promise: P110 (no statement goes by a definition that was replaced before it began), P104, docs/internals/catalog.md ("A gateway shows
  no moment under an earlier catalog's names").
Steps: cut off gateway-2 alone. Through gateway-1, drop or rename a view that hid another in the search path, drop a function's closer
  overload, and put a view before its namesake in a source's schema. Add a row, and see the new meanings. Then ask gateway-2 for that
  frontier, and end the cut. The control puts a view before its namesake in public.
Expected: the new meaning, or an error. Got: the old one in all four, beside the row that was added after the change.
Cause: FormerNames announces only an object that takes a name, and none that a drop or a renaming uncovers. And inEverySchema leaves out
  the sources' schemas, which may hold views and functions too.
By reading, 0.4.0 has the bug too.
"""

import os
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, attempt, until, verdict

OPTIONS = "-c search_path=early,public,a -c statement_timeout=60s"
OLD, NEW = (f" AS SELECT '{word}' AS which, n FROM v;" for word in ("old", "new"))
BOTH = f"CREATE VIEW early.@ {OLD} CREATE VIEW public.@ {NEW}"
OVERLOADS = "CREATE FUNCTION @(int) RETURNS text RETURN 'old'; CREATE FUNCTION @(bigint) RETURNS text RETURN 'new'"
# Each has what stands before the cut, the change, and the query.
CASES = {
    "dropped": (BOTH, "DROP VIEW early.@;", "TABLE @"),
    "renamed": (BOTH, "ALTER VIEW early.@ RENAME TO @_aside;", "TABLE @"),
    "overloaded": (OVERLOADS, "DROP FUNCTION @(int);", "SELECT @(1), n FROM v"),
    "hidden": (f"CREATE VIEW a.@ {OLD}", f"CREATE VIEW early.@ {NEW}", "TABLE @"),
}
if os.environ.get("BUG_CONTROL"):
    CASES = {"hidden": (f"CREATE VIEW public.@ {OLD}", f"CREATE VIEW early.@ {NEW}", "TABLE @")}

cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=4000)
first = cluster.connect(1, options=OPTIONS)
first.execute("CREATE TABLE a.t (id int PRIMARY KEY); CREATE SCHEMA early")
first.execute("CREATE MATERIALIZED VIEW public.v AS SELECT count(*) AS n FROM a.t")
for turn in range(1, 5):
    cases = {kind: [sql.replace("@", f"{kind}{turn}") for sql in case] for kind, case in CASES.items()}
    readers = {kind: cluster.connect(2, options=OPTIONS) for kind in cases}
    for kind, (before, _, query) in cases.items():
        first.execute(before)
        assert readers[kind].execute(query).fetchone()[0] == "old"
    cluster.freshet("fault", "isolate", "gateway-2")
    first.execute(" ".join(change for _, change, _ in cases.values()))
    first.execute(f"INSERT INTO a.t VALUES ({turn})")
    asked = {}
    for kind, (_, _, query) in cases.items():
        assert until(lambda query=query, turn=turn: attempt(first, query) == [("new", turn)], 30)
        readers[kind].execute(f"SET freshet.min_frontier = '{first.info.parameter_status('freshet.frontier')}'")
        asked[kind] = ThreadPoolExecutor().submit(attempt, readers[kind], query)
    cluster.freshet("fault", "heal")
    if wrong := [kind for kind, answer in asked.items() if answer.result() == [("old", turn)]]:
        break
verdict(
    not wrong, f"after gateway-1 had shown the new meaning, gateway-2 gave the old one for {wrong}, in round {turn}"
)
