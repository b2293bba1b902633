"""A reader of a plain view gets a row that was hidden by the very transaction that granted the view.

Promise: P332, "a made-up frontier shows no hidden row".
Steps: one transaction closes a depot, in a table that was there before, and grants a plain view that leaves closed depots out. The role
subscribes, takes 1 from its frontier's position, and resumes there. In the control the depot is closed in a transaction of its own.
Expected: 72000, as in the control. Got: a line that removes the hidden row, with its values.
Cause (read): such a transaction's rows take their position after its catalog has committed, and the grant's place is taken at that commit.
"""

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "s", "--workers", "1", memory_mb=3500)
admin = cluster.connect()
admin.execute(
    "CREATE TABLE s.loads (depot int PRIMARY KEY, note text); INSERT INTO s.loads VALUES (1, 'plain'), (2, 'secret')"
)
admin.execute("CREATE MATERIALIZED VIEW loads AS TABLE s.loads")


def lines_from_earlier(name, between):
    admin.execute(f"CREATE TABLE s.{name} (depot int PRIMARY KEY)")
    admin.execute(f"CREATE USER {name} PASSWORD 'x'")
    admin.execute(f"""
        BEGIN; INSERT INTO s.{name} VALUES (2); {between}
        CREATE VIEW {name} AS SELECT * FROM loads WHERE depot NOT IN (SELECT depot FROM s.{name});
        GRANT SELECT ON {name} TO {name}; COMMIT""")
    admin.execute("REFRESH MATERIALIZED VIEW loads")
    reader = cluster.connect(user=name, password="x")
    reader.execute(f"DECLARE now CURSOR FOR SUBSCRIBE {name}")
    first = reader.execute("FETCH 10 FROM now").fetchall()
    assert "secret" not in str(first), "the view hides nothing"
    rest, position = first[0][0].rsplit(":", 1)
    refusal = attempt(reader, f"DECLARE back CURSOR FOR SUBSCRIBE {name} AFTER '{rest}:{int(position) - 1}'")
    return str(refusal or attempt(reader, "FETCH 10 FROM back"))


control = lines_from_earlier("apart", "COMMIT; BEGIN;")
assert control.startswith("72000"), f"the control fails: {control}"
got = lines_from_earlier("together", "")
verdict("secret" not in got, f"resuming one commit back gave {got}")
