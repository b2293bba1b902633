"""A view that turns slow stops every other view of its group, and dropping it does not bring them back.

Promise: "One view never harms its neighbours ... a view that is too slow is moved out." Promise 5. docs/internals/worker-state.md:
when a view is dropped from a group that goes on, the operators that worked only for it stop.

Steps: two views over empty tables, which share a group. One is a recursion that counts down each row's stock. Then 20,000 rows
come, with a stock that is negative by mistake. Ten seconds later that view is dropped, and a row is written for the other.
Expected: the other view shows that row within seconds.
Got: it stays at its old frontier until the dropped view's step of 2 billion rows ends, with a reason that names neither.
"""

import time

from harness import Cluster, attempt, until, verdict

cluster = Cluster("--sources", "a")
db = cluster.connect()
db.execute("CREATE TABLE a.items (id int PRIMARY KEY, stock int)")
db.execute("CREATE TABLE a.beats (id int PRIMARY KEY)")
db.execute("""
    CREATE MATERIALIZED VIEW neighbour AS SELECT count(*) FROM a.beats;
    CREATE MATERIALIZED VIEW units AS
    WITH RECURSIVE unit (id, place) AS (SELECT id, stock FROM a.items UNION ALL SELECT id, place - 1 FROM unit WHERE place <> 0)
    SELECT id, count(*) FROM unit GROUP BY id""")
assert until(lambda: attempt(db, "SELECT count(*) FROM freshet.views WHERE settled") == [(2,)], 60)

db.execute("INSERT INTO a.items SELECT i, -1 FROM generate_series(1, 20000) i")
time.sleep(10)
db.execute("DROP MATERIALIZED VIEW units")
db.execute("INSERT INTO a.beats VALUES (1)")

fresh = until(lambda: attempt(db, "SELECT * FROM neighbour") == [(1,)], 45)
state = attempt(db, "SELECT lag_ms, waiting_for FROM freshet.views WHERE name = 'neighbour'")
verdict(
    fresh,
    f"after the slow view was dropped, its neighbour has {attempt(db, 'SELECT * FROM neighbour')} for [(1,)]; lag and reason: {state}",
)
