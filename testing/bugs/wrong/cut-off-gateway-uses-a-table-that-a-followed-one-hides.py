"""A gateway that is cut off with a built-in source reads its table, after a followed namesake has come before it in the search path.

Promise: P140 (any gateway gives the same answers), P110.
Steps: the search path is `shop, a`. Cut gateway-2 off with source a. PostgreSQL makes a table with the name of a's. Read that name through both.
Expected: the followed table, or an error. Got: gateway-1 gives the followed table, and gateway-2 then the built-in one, until the cut ends.
Cause: only a statement of Freshet's marks a name as contested, and waits for the gateways.
Control: BUG_CONTROL=1 cuts nothing off.
"""

import os

from harness import Cluster, Postgres, attempt, until, verdict

server = Postgres()
app = server.connect()
app.execute("CREATE TABLE other (id int PRIMARY KEY); CREATE PUBLICATION p FOR ALL TABLES")
cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=4000)
cluster.connect().execute(f"CREATE SOURCE shop FROM POSTGRES (primary '{server.url}', publication 'p')")
first, second = (cluster.connect(n, options="-c search_path=shop,a -c statement_timeout=20s") for n in (1, 2))
first.execute("CREATE TABLE a.t (which text PRIMARY KEY); INSERT INTO a.t VALUES ('built in')")
assert attempt(second, "TABLE t") == [("built in",)]
if not os.environ.get("BUG_CONTROL"):
    cluster.freshet("fault", "isolate", "gateway-2", "a-1", "a-2", "a-3")
app.execute("CREATE TABLE t (which text PRIMARY KEY); INSERT INTO t VALUES ('followed')")
assert until(lambda: attempt(first, "TABLE shop.t") == [("followed",)], 60), "the table never came"
if (answer := attempt(first, "TABLE t")) != [("followed",)]:
    cluster.freshet("fault", "heal")
    healed = until(lambda: all(attempt(each, "TABLE t") == [("followed",)] for each in (first, second)), 30)
    verdict("57P03" in answer and healed, f"gateway-1 gave {answer}, and both have the followed table later: {healed}")
right = until(lambda: attempt(second, "TABLE t") != [("built in",)], 5)
verdict(right, f"gateway-1 gave the followed table, and then gateway-2 gave {attempt(second, 'TABLE t')}")
