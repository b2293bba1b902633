"""A gateway that was cut off for a moment computes rows of later commits with a function that had been dropped, or renamed away.

Promise: P110 (no statement goes by a definition that was replaced before it began), P104, docs/internals/catalog.md ("A gateway shows
  no moment under an earlier catalog's names").
Steps: cut off gateway-2 alone. Through gateway-1, drop a function and make it again, or swap it by renaming, or put a view before
  its namesake in the search path. Add a row, and see the new meaning. Then ask gateway-2 for that frontier, and end the cut.
  The control uses CREATE OR REPLACE FUNCTION.
Expected: the new meaning, or an error. Got: the old one, beside the row that was added after the change.
Cause: FormerNames knows only the full names of views. These changes raise no NamesVersion and set no Passing, so neither
  a moment nor a shard tells the gateway that its catalog is out of date.
0.4.0 has the bug too (BUG_OLD=1).
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, attempt, release, until, verdict

launcher = release("c3e0c946") if os.environ.get("BUG_OLD") else "./freshet"
cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=4000, launcher=launcher)
first = cluster.connect(1)
first.execute("CREATE TABLE a.t (id int PRIMARY KEY); CREATE SCHEMA early; SET search_path = early, public")
first.execute("CREATE MATERIALIZED VIEW public.v AS SELECT count(*) AS n FROM a.t")
NEW = "FUNCTION public.{0}() RETURNS text RETURN 'new'"
CHANGES = {
    "remade": "DROP FUNCTION {0}; CREATE " + NEW,
    "swapped": "ALTER FUNCTION {0} RENAME TO {0}_old; CREATE " + NEW,
    "shadowed": "CREATE VIEW early.{0} AS SELECT 'new' AS which, n FROM v",
}
if os.environ.get("BUG_CONTROL"):
    CHANGES = {"replaced": "CREATE OR REPLACE " + NEW}

wrong = []
for turn in range(1, 9):
    queries, readers = {}, {}
    for kind in CHANGES:
        name = f"{kind}{turn}"
        first.execute(f"CREATE FUNCTION public.{name}() RETURNS text RETURN 'old'")
        first.execute(f"CREATE VIEW public.{name} AS SELECT 'old' AS which, n FROM v")
        queries[kind] = f"TABLE {name}" if kind == "shadowed" else f"SELECT {name}(), n FROM v"
        readers[kind] = cluster.connect(2, options="-c search_path=early,public -c statement_timeout=30s")
        assert until(lambda r=readers[kind], q=queries[kind]: attempt(r, q) == [("old", turn - 1)], 30)  # noqa: B023
    cluster.freshet("fault", "isolate", "gateway-2")
    first.execute("; ".join(change.format(f"{kind}{turn}") for kind, change in CHANGES.items()))
    first.execute(f"INSERT INTO a.t VALUES ({turn})")
    asked = {}
    for kind, query in queries.items():
        assert until(lambda query=query, turn=turn: attempt(first, query) == [("new", turn)], 30)
        readers[kind].execute(f"SET freshet.min_frontier = '{first.info.parameter_status('freshet.frontier')}'")
        asked[kind] = ThreadPoolExecutor().submit(attempt, readers[kind], query)
    time.sleep(0.2)
    cluster.freshet("fault", "heal")
    wrong = [(kind, answer.result()) for kind, answer in asked.items() if answer.result()[0][0] == "old"]
    if wrong:
        break
verdict(
    not wrong, f"after gateway-1 had shown the new meaning, gateway-2 gave the old one for {wrong}, in round {turn}"
)
