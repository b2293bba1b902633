"""A view over a small view holds state for the history under it, unless the two are in one group.

Promise: docs/guides/tuning-views.md, "Views share operators".
Steps: the latest positions of 5,000 trucks are a view over 300,000 pings. One query reads it, and the same query a table with those 5,000 rows.
Expected: the first holds at most twice as much state as the second.
Got: many times as much. It reads now(), so it is in another group, and computes its input again.
"""

from harness import Cluster, until, verdict

COLUMNS = "truck int, at timestamptz, lat float8"
db = Cluster("--sources", "a", "--workers", "1", memory_mb=5000).connect()
db.execute(
    f"CREATE TABLE a.pings ({COLUMNS}, PRIMARY KEY (truck, at)); CREATE TABLE a.copy ({COLUMNS}, PRIMARY KEY (truck))"
)
db.execute(
    "INSERT INTO a.pings SELECT t, now() - k * interval '30 s', t + k FROM generate_series(1, 5000) t, generate_series(1, 60) k"
)
db.execute("CREATE MATERIALIZED VIEW latest AS SELECT DISTINCT ON (truck) * FROM a.pings ORDER BY truck, at DESC")
db.execute("INSERT INTO a.copy SELECT * FROM latest")
for name, relation in ("over_table", "a.copy"), ("over_view", "latest"):
    db.execute(f"CREATE MATERIALIZED VIEW {name} AS SELECT truck FROM {relation} WHERE at < now() - interval '1 day'")
assert until(lambda: db.execute("SELECT bool_and(settled AND state_bytes > 0) FROM freshet.views").fetchone()[0], 60)
state = dict(db.execute("SELECT name, state_bytes FROM freshet.views").fetchall())
ratio = state["over_view"] / state["over_table"]
verdict(ratio <= 2, f"over the view, it holds {ratio:.0f} times as much as over the table")
