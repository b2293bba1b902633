"""Until the version is raised, dbt's rebuild of an unchanged model drops its dependents and its sink, and ends its subscriptions.

Promise: P111; P123; P124. docs/operations/upgrading.md: "New nodes behave as the old ones did". docs/guides/changing-views.md: after a swap for the same
query, dropping the old view "with CASCADE keeps them".
Steps: start a cluster of 0.4.0 with this release, which keeps its version, as `restart --keep-version` does. Send dbt's statements for an unchanged model.
Expected: the dependent view, the sink and the subscription go on, as they do on 0.4.0 and after the raise.
Got: the view (42P01) and the sink are gone, and the subscription has ended. 0.4.0 doesn't have this bug.
Cause: below version 6, Twins.finalTrade makes no trade for a view that has dependents.
Control: BUG_CONTROL=1 stays on 0.4.0.
"""

import os

from harness import Cluster, Postgres, attempt, release, verdict

cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=4000, launcher=release("c3e0c946"))
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY); INSERT INTO a.t VALUES (1)")
db.execute("CREATE MATERIALIZED VIEW late AS SELECT id FROM a.t")
db.execute("CREATE MATERIALIZED VIEW report AS SELECT count(*) FROM late")
db.execute(f"CREATE SINK out FROM late INTO POSTGRES (url '{Postgres().url}', table 'late', key (id))")
if not os.environ.get("BUG_CONTROL"):
    cluster.down()
    cluster.launcher = "./freshet"
    cluster.up()

db, subscriber = cluster.connect(), cluster.connect()
subscriber.execute("DECLARE c CURSOR FOR SUBSCRIBE late")
subscriber.execute("FETCH 100 FROM c")
with db.transaction():
    db.execute("CREATE MATERIALIZED VIEW late__dbt_tmp AS SELECT id FROM a.t")
    db.execute("ALTER MATERIALIZED VIEW late RENAME TO late__dbt_backup")
    db.execute("ALTER MATERIALIZED VIEW late__dbt_tmp RENAME TO late")
db.execute("DROP MATERIALIZED VIEW IF EXISTS late__dbt_backup CASCADE")

report, sinks = attempt(db, "TABLE report"), attempt(db, "SELECT name FROM freshet.sinks")
errors = [answer for _ in range(3) if isinstance(answer := attempt(subscriber, "FETCH 100 FROM c"), str)]
verdict(
    (report, sinks, errors) == ([(1,)], [("out",)], []),
    f"the dependent gives {report}, the sinks are {sinks}, and the subscriber got {errors[:1]}",
)
