"""A transaction that replaces more than 256 views always gets 40003, though it has succeeded and nothing has failed.

Promise: P51 and docs/guides/tuning-views.md ("Replacements in one transaction switch together"; the statement returns when they have).
docs/reference/limits.md has no such limit. 40003 is for an outcome that is unknown. A script that states all of Lumen's 600 views meets this.
Steps: one transaction with CREATE OR REPLACE for 300 views, of which one has a new query. No fault.
Expected: COMMIT succeeds.
Got: 40003 "it is no longer known whether v1 was replaced". Running it again gives the same, so the script can never succeed.
Control: the same with 200 views.
"""

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "a", "--workers", "2")
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY)")


def state(views, version):
    db.execute("BEGIN")
    for n in range(views):
        db.execute(
            f"CREATE OR REPLACE MATERIALIZED VIEW v{n} AS SELECT count(*) + {0 if n else version} AS n FROM a.t WHERE id = {n}"
        )
    answer = attempt(db, "COMMIT")
    print(
        f"{views} views: COMMIT got {answer or 'through'}; v0 gives {attempt(db, 'SELECT * FROM v0')} in version {version}"
    )
    return answer


assert state(300, 1) == [] and state(200, 2) == [], "the control failed"
answers = [state(300, version) for version in (3, 4, 4)]
verdict(not any(answers), f"{sum(map(bool, answers))} of 3 commits failed: {answers[0]}")
