"""After a swap for an identical view, the old view's dependents read with the rights of the new one's owner.

Promise: P76; docs/guides/changing-views.md: "Dependents, grants and indexes stay with the view, and not with the name".
Steps: "alice" owns "model" and "report", which reads it. A superuser swaps "model" for a copy, and revokes her right to the table.
Expected: "report" gives her 42501, and she has rows again once the right is back, even if the copy's owner has none.
Got: rows after the REVOKE, and 42501 after the GRANT.
Cause: the view that keeps the name takes the copy's owner, and its dependents were checked by that.
"""

from harness import Cluster, attempt, verdict

db = Cluster("--sources", "s", "--workers", "1", memory_mb=3000).connect()
db.execute("CREATE TABLE s.t (n int PRIMARY KEY); INSERT INTO s.t VALUES (1); CREATE ROLE alice; CREATE ROLE bob")


def read():
    db.execute("SET ROLE alice")
    answer = attempt(db, "TABLE report")
    db.execute("RESET ROLE")
    return answer[:5]


got = []
for kind in ("VIEW", "MATERIALIZED VIEW"):
    for dependent in ("VIEW", "MATERIALIZED VIEW"):
        db.execute(f"CREATE {kind} model AS SELECT n FROM s.t; CREATE {dependent} report AS TABLE model")
        db.execute("GRANT SELECT ON s.t TO alice; ALTER TABLE model OWNER TO alice; ALTER TABLE report OWNER TO alice")
        db.execute(
            f"CREATE {kind} twin AS SELECT n FROM s.t; ALTER TABLE model RENAME TO aside; ALTER TABLE twin RENAME TO model"
        )
        db.execute("REVOKE SELECT ON s.t FROM alice")
        revoked = read()
        db.execute("GRANT SELECT ON s.t TO alice; ALTER TABLE model OWNER TO bob")
        got.append((revoked, read()))
        db.execute(f"DROP {kind} model, aside CASCADE")
verdict(got == [("42501", [(1,)])] * 4, f"after the REVOKE and after the GRANT: {got}")
