"""A gateway that is cut off with a source reads a table that a new namesake has come before in the search path.

Promise: P110 (no statement goes by a definition that was replaced before it began).
Steps: cut gateway-2 off with source a. Through gateway-1, make a view in public with the name of a's table. Read that name through both.
Expected: the view, or an error. Got: the table's rows, until the cut ends.
Cause: tables must stay usable without the controller (P89), and a source knows nothing of other schemas. 0.4.0 has the bug too, by reading.
"""

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=3500)
first, second = (cluster.connect(n, options="-c search_path=public,a -c statement_timeout=20s") for n in (1, 2))
first.execute("CREATE TABLE a.t (which text PRIMARY KEY); INSERT INTO a.t VALUES ('table')")
assert attempt(second, "TABLE t") == [("table",)]
cluster.freshet("fault", "isolate", "gateway-2", "a-1", "a-2", "a-3")
made = attempt(first, "CREATE VIEW public.t AS SELECT 'view' AS which")
answers = [attempt(db, "SELECT which FROM t WHERE which IN ('table', 'view')") for db in (first, second)]
verdict(answers != [[("view",)], [("table",)]], f"CREATE VIEW gave {made or 'no error'}, and the gateways {answers}")
