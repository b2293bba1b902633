"""A new reader of a plain view gets rows that time took out of it before the grant, by resuming from an earlier frontier.

Promise: a subscriber through a plain view is told its rows at a frontier "only if that was a real moment at which its role could read the view"
    (reference/live-queries.md; P332).
Steps: one materialized view has the offers that haven't run out, and another counts them. A role may read only the count, and keeps a frontier
    of it. An offer runs out. Then a plain view is made over the offers, and the role gets that, and resumes it from the count's frontier. In the
    control, the offer is deleted instead.
Expected: 72000, as in the control. Got: a line that removes the offer, with all its values.
Cause (read): CatalogDelta.reaching records a birth's heads withoutTime(), and Births.least keeps only the sources.
"""

from harness import Cluster, attempt, until, verdict

cluster = Cluster("--sources", "s", "--workers", "1", memory_mb=4000)
admin = cluster.connect()
admin.execute("CREATE TABLE s.offers (id int PRIMARY KEY, note text, till timestamptz)")
admin.execute("CREATE MATERIALIZED VIEW offers AS SELECT * FROM s.offers WHERE till > now()")
admin.execute("CREATE MATERIALIZED VIEW how_many AS SELECT count(*) FROM offers")
admin.execute("SELECT FROM offers, how_many")


def lines_from_earlier(name, is_deleted):
    admin.execute(f"CREATE USER reader_{name} PASSWORD 'x'; GRANT SELECT ON how_many TO reader_{name}")
    reader = cluster.connect(user=f"reader_{name}", password="x")
    admin.execute("INSERT INTO s.offers VALUES (%s, 'secret', now() + '8 s')", [int(is_deleted)])
    assert until(lambda: attempt(reader, "TABLE how_many") == [(1,)], 6)
    reader.execute("DECLARE counts CURSOR FOR SUBSCRIBE how_many")
    after = reader.execute("FETCH 10 FROM counts").fetchall()[0][0]
    if is_deleted:
        admin.execute("DELETE FROM s.offers")
    assert until(lambda: attempt(admin, "TABLE offers") == [], 20)
    admin.execute(f"CREATE VIEW {name} AS SELECT id, note FROM offers")
    admin.execute(f"GRANT SELECT ON {name} TO reader_{name}")
    refusal = attempt(reader, f"DECLARE c CURSOR FOR SUBSCRIBE {name} AFTER '{after}'")
    return refusal or attempt(reader, "FETCH 10 FROM c")


assert "could not read" in (control := lines_from_earlier("deleted", is_deleted=True)), f"the control gave {control}"
got = lines_from_earlier("run_out", is_deleted=False)
verdict("secret" not in str(got), f"resuming from before the grant gave {got}")
