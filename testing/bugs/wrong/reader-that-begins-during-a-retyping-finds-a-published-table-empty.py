"""A snapshot that is taken while a sink changes a column's type finds the table empty, if that table is published.

Promise: "a reader sees the view at exactly one frontier" (docs/guides/sinks.md, P115).
Steps: a sink's table is in a publication. Upstream a column becomes a `bigint`. An idle transaction keeps the sink's ALTER TABLE waiting, and a report
  begins under REPEATABLE READ meanwhile. In the control it is in none.
Expected: the 100 rows. Got: none, though `freshet_progress` then has no frontier either.
Cause: a rewritten table is empty to older snapshots. `FrozenRows` mends that by TRUNCATE and COPY FREEZE, which a subscriber would repeat, and so lose its own columns.
"""

from harness import Cluster, Postgres, attempt, follow, until, verdict

server = Postgres()
up = server.connect()
up.execute("CREATE DATABASE app")
for name in "control", "published":
    up.execute(f"CREATE TABLE {name} (id int PRIMARY KEY, n int); INSERT INTO {name} SELECT generate_series(1, 100), 1")
up.execute("CREATE PUBLICATION p FOR ALL TABLES")
app = server.connect("app")
db = Cluster("--sources", "", "--workers", "1", memory_mb=4000).connect()
follow(db, "s", server)
url = server.url.removesuffix("postgres") + "app"


def count_across_a_retyping(name):
    db.execute(f"CREATE MATERIALIZED VIEW {name} AS TABLE s.{name}")
    db.execute(f"CREATE SINK {name} FROM {name} INTO POSTGRES (url '{url}', table '{name}', key (id))")
    count = f"SELECT count(*) FROM {name}"
    assert until(lambda: attempt(app, count) == [(100,)], 90), "the first load did not come"
    if name == "published":
        app.execute("CREATE PUBLICATION onward FOR TABLE published")
    with server.connect("app") as idle, server.connect("app") as report:
        idle.execute(f"BEGIN; LOCK {name} IN ACCESS SHARE MODE")
        up.execute(f"ALTER TABLE {name} ALTER n TYPE bigint")
        waiting = "SELECT 1 FROM pg_locks WHERE mode = 'AccessExclusiveLock' AND NOT granted"
        assert until(lambda: attempt(app, waiting), 60), "the sink did not alter its table"
        report.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        idle.execute("COMMIT")
        return attempt(report, count)


assert (control := count_across_a_retyping("control")) == [(100,)], f"the control saw {control}"
seen = count_across_a_retyping("published")
verdict(seen == [(100,)], f"the view has always had 100 rows, and the report counts {seen}")
