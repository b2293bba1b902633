"""pg_xact_status() of a replacement that was given up says `aborted`, later null, and in the end `committed`.

Promise: P30 (`committed` and `aborted` are final).
Steps: a transaction with an id replaces a view, and its COMMIT times out (57014). 1,100 later transactions with ids state another
view's present definition again. Ask for the first one's status before and after. No fault.
Expected: `aborted`, or null once it is too old.
Got: `aborted`, and then `committed`. The view has its old definition.
"""

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "a", "--workers", "2")
db = cluster.connect(prepare_threshold=None)
db.execute("CREATE TABLE a.t (id int PRIMARY KEY)")
db.execute("INSERT INTO a.t SELECT generate_series(1, 500000)")
REPLACE = (
    "CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT '{}'::text AS d, count(*) FROM a.t l JOIN a.t r ON l.id = r.id + 1"
)
RESTATE = "CREATE OR REPLACE MATERIALIZED VIEW same AS SELECT id FROM a.t WHERE id = 1"
db.execute(RESTATE)
db.execute(REPLACE.format("old"))
db.execute("SELECT * FROM v")

db.execute("BEGIN")
xid = db.execute("SELECT pg_current_xact_id()::text").fetchone()[0]
db.execute(REPLACE.format("new"))
db.execute("SET LOCAL statement_timeout = 150")
assert str(attempt(db, "COMMIT")).startswith("57014"), "the replacement was not given up"
statuses = []
for _ in range(11):
    for _ in range(100):
        db.execute(f"BEGIN; SELECT pg_current_xact_id(); {RESTATE}; COMMIT")
    statuses.append(attempt(db, f"SELECT pg_xact_status('{xid}')")[0][0])
assert statuses[0] == "aborted", "the control failed"
verdict("committed" not in statuses, f"after each 100: {statuses}; the definition is {attempt(db, 'SELECT d FROM v')}")
