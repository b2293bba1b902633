"""A sink waits for good after a migration widens a column, if its table has a NOT VALID constraint that an old row breaks.

Promise: "If a migration of the source changes a type otherwise, the sink alters that column, and loads the view again" (docs/reference/sinks.md, P189).
Steps: a sink keeps a table that it has made, to which the user has added a column. That has a CHECK or a foreign key which is NOT VALID, for
  the sake of one old row. Upstream, `ALTER TABLE t ALTER n TYPE bigint`, and a new row. The control has no constraint.
Expected: the new row comes, as in 0.5.0. No value of the view breaks anything, and the old row doesn't change.
Got: the table has no frontier, and the sink waits for 'new row for relation "checked" violates check constraint'.
Cause (read): `FrozenRows.refill` truncates the table and stores every row again by COPY, which checks what ALTER TABLE does not.
  `FrozenRows.suit` doesn't ask for such constraints, and a refill that fails takes the claim with it.
"""

from harness import Cluster, Postgres, attempt, follow, until, verdict

CONSTRAINTS = {
    "control": "",
    "checked": "ALTER TABLE checked ADD CHECK (owner <> 'gone') NOT VALID",
    "referring": "ALTER TABLE referring ADD FOREIGN KEY (owner) REFERENCES staff NOT VALID",
}
server = Postgres()
up = server.connect()
up.execute("CREATE DATABASE app")
up.execute("""CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t SELECT i, 1 FROM generate_series(1, 100) i;
    CREATE PUBLICATION p FOR TABLE t""")
app = server.connect("app")
app.execute("CREATE TABLE staff (name text PRIMARY KEY)")
db = Cluster("--sources", "", "--workers", "1", memory_mb=3000).connect()
follow(db, "s", server)
db.execute("CREATE MATERIALIZED VIEW v AS TABLE s.t")
url = server.url.removesuffix("postgres") + "app"


def has(table, rows):
    return attempt(app, f"SELECT count(*) FROM {table}") == [(rows,)]


for name, constraint in CONSTRAINTS.items():
    db.execute(f"CREATE SINK {name} FROM v INTO POSTGRES (url '{url}', table '{name}', key (id))")
    assert until(lambda name=name: has(name, 100), 90), "the first load did not come"
    app.execute(f"ALTER TABLE {name} ADD owner text; UPDATE {name} SET owner = 'gone' WHERE id = 1; {constraint}")
up.execute("INSERT INTO t VALUES (101, 1)")
assert until(lambda: all(has(name, 101) for name in CONSTRAINTS), 60), "the constraints alone held a sink up"
up.execute("ALTER TABLE t ALTER n TYPE bigint; INSERT INTO t VALUES (102, 1)")
assert until(lambda: has("control", 102), 90), "the control failed"
followed = until(lambda: all(has(name, 102) for name in CONSTRAINTS), 40)
verdict(followed, f"the sinks wait for {attempt(db, 'SELECT name, waiting_for FROM freshet.sinks')}")
