"""After an upgrade from 0.1.0, a view gives PostgreSQL's answer or says that it doesn't.

Promises 2 and 6. CHANGELOG.md: "a view whose rows may differ now is replaced by itself".
Steps: on 0.1.0, make views that take their order from a sorted subquery, which 0.1.0 got wrong. One also calls pg_typeof, whose type
has changed. One compares integer[] with bigint[], which now needs a cast. Upgrade, and wait until no view is being replaced.
Expected: all are mended as the plain one is, or they fail or name the trouble in freshet.views.
Got: the two keep 0.1.0's wrong rows for good, at fresh frontiers, and
nothing tells them from healthy views. The first is a query that both PostgreSQL and this build accept.

RELEASE_LAUNCHER is the `freshet` of a built checkout of 0.1.0. Without it, one is made.
"""

from harness import Cluster, attempt, release, until, verdict

old = release("1a5ff21")
cluster = Cluster("--sources", "a", "--workers", "2", launcher=old)
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY, tags int[])")
db.execute("INSERT INTO a.t VALUES (1, '{1}'), (2, '{2}'), (3, '{3}')")
views = {
    "plain": "SELECT id FROM (SELECT id FROM a.t ORDER BY id DESC) q LIMIT 1",
    "typed": "SELECT id, pg_typeof(id) FROM (SELECT id FROM a.t ORDER BY id DESC) q LIMIT 1",
    "uncast": "SELECT id FROM (SELECT id FROM a.t WHERE tags <> '{9}'::bigint[] ORDER BY id DESC) q LIMIT 1",
}
for name, query in views.items():
    db.execute(f"CREATE MATERIALIZED VIEW {name} AS {query}")
cluster.down()
cluster.launcher = "./freshet"
cluster.up()
db = cluster.connect()
db.execute("INSERT INTO a.t VALUES (4, '{4}')")
assert until(lambda: attempt(db, "SELECT id FROM plain") == [(4,)], 60), "the plain view was not mended"


def silently_wrong():
    quiet = [name for (name,) in db.execute("SELECT name FROM freshet.views WHERE waiting_for IS NULL")]
    return {
        name: rows
        for name in quiet
        if not isinstance(rows := attempt(db, f"SELECT id FROM {name}"), str) and rows != [(4,)]
    }


until(lambda: not silently_wrong(), 20)
verdict(not silently_wrong(), f"the greatest id is 4, and these views give {silently_wrong()}")
