"""On a cluster of 0.4.1 that this release has started, a sink's delete cascades to rows that its view still has, and to the user's rows.

Promise: "An action that would change the view's rows holds the sink up" (docs/reference/sinks.md), and "no foreign key changes them" (P115).
Steps: stop a cluster of 0.4.1, and start it with this release, which leaves its version at 6. The sink's table is a tree with ON DELETE CASCADE and
  a column of the user's, and another table refers to it. A parent leaves the view, and its child stays. The control does the same after the raise.
Expected: the sink waits, and the child keeps its note and its bookmark.
Got: the child is deleted by the cascade. The sink commits that, so the note and the bookmark are gone for good, and it then can't insert the child.
Cause (read): `TableGuard.isDue` is false before version 7, and nothing else notices that a statement's foreign keys have changed other rows. The sink
  could refuse such a table until the raise, or count its rows before it commits.
"""

import time

from harness import Cluster, Postgres, attempt, release, until, verdict

server = Postgres()
target = server.connect()
cluster = Cluster("--sources", "s", "--workers", "1", memory_mb=4000, launcher=release("1f468dc9"))
cluster.upgrade()
db = cluster.connect()


def filter_out_a_parent(name):
    target.execute(f"""CREATE TABLE {name} (id int PRIMARY KEY, parent int REFERENCES {name} ON DELETE CASCADE, note text);
        CREATE TABLE {name}_bookmarks (id int REFERENCES {name} ON DELETE CASCADE)""")
    db.execute(f"CREATE TABLE s.{name} (id int PRIMARY KEY, parent int, shown bool)")
    db.execute(f"INSERT INTO s.{name} VALUES (1, NULL, true), (2, 1, true), (3, 2, true)")
    db.execute(f"CREATE MATERIALIZED VIEW {name} AS SELECT id, parent FROM s.{name} WHERE shown")
    if refusal := attempt(
        db, f"CREATE SINK {name} FROM {name} INTO POSTGRES (url '{server.url}', table '{name}', key (id))"
    ):
        return refusal
    assert until(lambda: attempt(target, f"SELECT count(*) FROM {name}") == [(3,)], 90), "the first load did not end"
    target.execute(f"UPDATE {name} SET note = 'by hand'; INSERT INTO {name}_bookmarks VALUES (3)")
    db.execute(f"UPDATE s.{name} SET shown = false WHERE id = 2")
    time.sleep(10)
    db.execute(f"UPDATE s.{name} SET shown = true WHERE id = 2")
    db.execute(f"INSERT INTO s.{name} VALUES (4, 1, true)")
    assert until(lambda: attempt(target, f"SELECT count(*) FROM {name}") == [(4,)], 60), "the sink did not go on"
    return target.execute(f"SELECT note, (SELECT count(*) FROM {name}_bookmarks) FROM {name} WHERE id = 3").fetchone()


before = filter_out_a_parent("early")
cluster.freshet("versions", "--raise")
time.sleep(3)
control = filter_out_a_parent("late")
assert control == ("by hand", 1), f"the control left {control}"
verdict(
    before == control or isinstance(before, str),
    f"the child's note and bookmarks are {before}, and after the raise {control}",
)
