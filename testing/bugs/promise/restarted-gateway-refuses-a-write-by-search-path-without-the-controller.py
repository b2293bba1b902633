"""While the controller is away, a gateway that has restarted refuses a write to a table that is second on the path.

Promise: P89 (writes go on without the controller).
Steps: kill the controllers and gateway-2, and start that gateway again. With search_path = public, a, insert into t,
  which has never had a namesake. The control writes a.t.
Expected: the insert succeeds. Got: 57P03.
Cause: Cluster.whyNotYet holds up every search that passes over a schema to a built-in table (NameSearch.hideableIn),
  until the gateway has reached the controller.
"""

import os

import psycopg
from harness import Cluster, attempt, until, verdict


def connect():
    try:
        return cluster.connect(2, options="-c search_path=public,a -c statement_timeout=20s", connect_timeout=10)
    except psycopg.Error:
        return None


cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=3500)
db = cluster.connect(2)
db.execute("CREATE TABLE a.t (n int PRIMARY KEY)")
db.execute("INSERT INTO a.t VALUES (1)")
for node in cluster.nodes(role="controller") + cluster.nodes(name="gateway-2"):
    cluster.kill(node)
cluster.freshet("start", "gateway-2", check=False)
db = until(connect, 30)
assert attempt(db, "INSERT INTO a.t VALUES (2)") == []
written = attempt(db, f"INSERT INTO {'a.t' if os.environ.get('BUG_CONTROL') else 't'} VALUES (3)")
verdict(written == [], f"the insert gave {written or 'no error'}")
