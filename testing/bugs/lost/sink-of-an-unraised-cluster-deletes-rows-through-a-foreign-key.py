"""On a cluster of 0.4.1 that this release has started, a sink's delete cascades to rows that its view still has, and to the user's rows.

Promise: "An action that would change the view's rows holds the sink up" (docs/reference/sinks.md), and "no foreign key changes them" (P115).
Steps: under 0.4.1, which made no trigger, a sink fills a tree with ON DELETE CASCADE and a column of the user's. Another table refers to it. Stop the
  cluster, and start it with this release, with no raise. A parent leaves the view, and its child stays. The same goes for a sink that is made then.
  The control does the same after the raise.
Expected: the sink waits, and the child keeps its note and its bookmark.
Got: the child is deleted by the cascade. The sink commits that, so the note and the bookmark are gone for good, and it then can't insert the child.
Cause (read): 0.5.0 left such a cluster at version 6, at which a table had no guard.
"""

import time

from harness import Cluster, Postgres, attempt, release, until, verdict

server = Postgres()
target = server.connect()
cluster = Cluster("--sources", "s", "--workers", "1", memory_mb=4000, launcher=release("1f468dc9"))
db = cluster.connect()


def fill(name):
    target.execute(f"""CREATE TABLE {name} (id int PRIMARY KEY, parent int REFERENCES {name} ON DELETE CASCADE, note text);
        CREATE TABLE {name}_bookmarks (id int REFERENCES {name} ON DELETE CASCADE)""")
    db.execute(f"CREATE TABLE s.{name} (id int PRIMARY KEY, parent int, shown bool)")
    db.execute(f"INSERT INTO s.{name} VALUES (1, NULL, true), (2, 1, true), (3, 2, true)")
    db.execute(f"CREATE MATERIALIZED VIEW {name} AS SELECT id, parent FROM s.{name} WHERE shown")
    db.execute(f"CREATE SINK {name} FROM {name} INTO POSTGRES (url '{server.url}', table '{name}', key (id))")
    assert until(lambda: attempt(target, f"SELECT count(*) FROM {name}") == [(3,)], 90), "the first load did not end"
    target.execute(f"UPDATE {name} SET note = 'by hand'; INSERT INTO {name}_bookmarks VALUES (3)")
    return name


def filter_out_a_parent(name):
    db.execute(f"UPDATE s.{name} SET shown = false WHERE id = 2")
    time.sleep(10)
    db.execute(f"UPDATE s.{name} SET shown = true WHERE id = 2")
    db.execute(f"INSERT INTO s.{name} VALUES (4, 1, true)")
    assert until(lambda: attempt(target, f"SELECT count(*) FROM {name}") == [(4,)], 60), "the sink did not go on"
    return target.execute(f"SELECT note, (SELECT count(*) FROM {name}_bookmarks) FROM {name} WHERE id = 3").fetchone()


fill("inherited")
cluster.upgrade()
db = cluster.connect()
assert until(lambda: attempt(db, "SELECT count(*) FROM inherited") == [(3,)], 90), "the view did not come back"
before = [filter_out_a_parent("inherited"), filter_out_a_parent(fill("early"))]
cluster.freshet("versions", "--raise")
time.sleep(3)
control = filter_out_a_parent(fill("late"))
assert control == ("by hand", 1), f"the control left {control}"
verdict(
    before == [control, control],
    f"the child's note and bookmarks are {before}, and after the raise {control}",
)
