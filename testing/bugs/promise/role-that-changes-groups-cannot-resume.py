"""A subscriber of a plain view can't resume once its right has come to rest on a newer grant, though it never lacked the right.

Promise: one that resumes through a plain view is told its rows if "that was a real moment at which its role could read the view"
    (reference/live-queries.md).
Steps: two groups have long been granted a plain view. A member of the first subscribes, and keeps its frontier. A row changes, the role joins
    the second group and then leaves the first. It resumes. In the control it stays in both.
Expected: the change, as in the control. Got: 72000 "the role could not read the view as it is now".
Cause (read): Births.note forgets the birth of a way that has ended, and the way that is left is younger.
"""

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "s", "--workers", "1", memory_mb=4000)
admin = cluster.connect()
admin.execute("CREATE TABLE s.t (id int PRIMARY KEY, n int); INSERT INTO s.t VALUES (1, 0)")
admin.execute("CREATE MATERIALIZED VIEW m AS TABLE s.t")
admin.execute("CREATE VIEW v AS TABLE m")
admin.execute("CREATE ROLE day; CREATE ROLE night; GRANT SELECT ON v TO day, night")


def resumed(name, leaves):
    admin.execute(f"CREATE USER {name} PASSWORD 'x'; GRANT day TO {name}")
    reader = cluster.connect(user=name, password="x")
    reader.execute("DECLARE a CURSOR FOR SUBSCRIBE v")
    after = reader.execute("FETCH 10 FROM a").fetchall()[-1][0]
    reader.execute("CLOSE a")
    admin.execute("UPDATE s.t SET n = n + 1")
    admin.execute(f"GRANT night TO {name}")
    if leaves:
        admin.execute(f"REVOKE day FROM {name}")
    return attempt(reader, f"DECLARE b CURSOR FOR SUBSCRIBE v AFTER '{after}'") or attempt(reader, "FETCH 10 FROM b")


assert isinstance(control := resumed("ann", leaves=False), list), f"the control gave {control}"
got = resumed("bob", leaves=True)
verdict(isinstance(got, list), f"resuming gave {got}")
