"""set_config takes effect even if its row or branch is never reached, and under EXPLAIN. A guarded current_setting fails.

Promise (docs/guides/clients.md): "SET, SET LOCAL, RESET, set_config ... work as in PostgreSQL."

Steps: the usual SELECT set_config('app.role', 'admin', false) WHERE EXISTS (...) with a condition that is false, and its relatives.
Expected: PostgreSQL's answers, or 0A000.
Got: the setting is changed.
"""

from harness import Cluster, Postgres, attempt, verdict

CASES = [
    "SELECT set_config('app.role', 'admin', false) WHERE EXISTS (SELECT FROM a.admins WHERE name = 'eve')",
    "SELECT CASE WHEN count(*) > 0 THEN set_config('app.role', 'admin', false) END FROM a.admins",
    "EXPLAIN SELECT set_config('app.role', 'admin', false)",
    "SELECT set_config('app.role', NULL, false)",
    "SELECT CASE WHEN current_setting('app.other', true) IS NOT NULL THEN current_setting('app.other') END",
]


def run(db):
    db.execute("CREATE TABLE a.admins (name text PRIMARY KEY)")
    for case in CASES:
        db.execute("SET app.role = 'guest'")
        outcome = attempt(db, case)
        yield outcome[:5] if isinstance(outcome, str) else db.execute("SHOW app.role").fetchone()[0]


reference = Postgres().connect()
reference.execute("CREATE SCHEMA a")
results = zip(CASES, run(Cluster("--sources", "a", "--workers", "2").connect()), run(reference), strict=False)
wrong = [
    f"[{case}] leaves {got!r}, not {expected!r}" for case, got, expected in results if got not in (expected, "0A000")
]
verdict(not wrong, "; ".join(wrong) or "all agree")
