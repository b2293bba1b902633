"""A sink that changes a column's type deadlocks with whoever writes a table that refers to its own. Their writes fail, or it never ends.

Promise: "If a migration of the source changes a type otherwise, the sink alters that column, and loads the view again" (docs/reference/sinks.md).
Steps: a user's table refers to a sink's, and gets a row every 20 ms. Upstream a column outside the key becomes a `bigint`. The sink's table takes
  0.3 s to rewrite in `quick` and 2 s in `slow`: a slow index stands for many rows. The control is as slow, but its writer's table refers to nothing.
Expected: the new type and a frontier, and no failed write. Got: 40P01 for the user's INSERT in `quick`. In `slow` the sink is the victim at
  every try, so its table keeps the old type, has no frontier, and is locked most of the time.
Cause (read): `FrozenRows.refill` drops the foreign key, and so locks the referring table, while it holds its own table's lock. An INSERT
  takes the two in the other order.
"""

import threading
import time
from collections import Counter

from harness import Cluster, Postgres, attempt, follow, until, verdict

server = Postgres()
up = server.connect()
up.execute("CREATE DATABASE app")
for name in "control", "quick", "slow":
    up.execute(f"CREATE TABLE {name} (id int PRIMARY KEY, n int); INSERT INTO {name} SELECT generate_series(1, 10), 1")
up.execute("CREATE PUBLICATION p FOR ALL TABLES")
app = server.connect("app")
app.execute(
    "CREATE FUNCTION costly(id int, seconds float8) RETURNS int IMMUTABLE LANGUAGE plpgsql"
    " AS 'BEGIN PERFORM pg_sleep(seconds); RETURN id; END'"
)
db = Cluster("--sources", "", "--workers", "1", memory_mb=4000).connect()
follow(db, "s", server)
url = server.url.removesuffix("postgres") + "app"


def retype(name, seconds, reference):
    """Gives whether the sink got there, and the writer's errors."""
    db.execute(f"CREATE MATERIALIZED VIEW {name} AS TABLE s.{name}")
    db.execute(f"CREATE SINK {name} FROM {name} INTO POSTGRES (url '{url}', table '{name}', key (id))")
    assert until(lambda: attempt(app, f"SELECT count(*) FROM {name}") == [(10,)], 90), "the first load did not come"
    app.execute(f"CREATE INDEX ON {name} (costly(id, {seconds / 10})); CREATE TABLE {name}_marks (id int {reference})")
    errors, ended = Counter(), threading.Event()

    def write():
        with server.connect("app") as writer:
            while not ended.is_set():
                if error := attempt(writer, f"INSERT INTO {name}_marks VALUES (1)"):
                    errors[error] += 1
                time.sleep(0.02)

    thread = threading.Thread(target=write)
    thread.start()
    up.execute(f"ALTER TABLE {name} ALTER n TYPE bigint")
    retyped = (
        f"SELECT 1 FROM freshet_progress, pg_attribute WHERE table_name = '{name}' AND frontier IS NOT NULL"
        f" AND attrelid = '{name}'::regclass AND atttypid = 'bigint'::regtype"
    )
    is_done = until(lambda: attempt(app, retyped) == [(1,)], 60)
    ended.set()
    thread.join()
    return is_done, dict(errors)


assert (control := retype("control", 2, "")) == (True, {}), f"the control gave {control}"
quick, slow = retype("quick", 0.3, "REFERENCES quick (id)"), retype("slow", 2, "REFERENCES slow (id)")
verdict(quick == slow == (True, {}), f"retyped within a minute, and the writer's errors: quick {quick}, slow {slow}")
