"""pg_xact_status() says `committed` for a CREATE OR REPLACE that was given up, and never takes effect.

Promise: P30 (pg_xact_status gives a transaction's outcome, and `committed` is final), with P50 and P4.
Steps: BEGIN; SELECT pg_current_xact_id(); CREATE OR REPLACE of one view with a new query; CREATE OR REPLACE of another with the
query that it has, as a script that states every view does; COMMIT. While the new definition fills, statement_timeout or a cancel
ends the COMMIT. Then ask another gateway for the outcome.
Expected: `aborted` with the old definition, or `committed` with the new one.
Got: the COMMIT gets 57014, the status is `committed`, and the view keeps its old definition for good.
"""

import threading
import time

from harness import Cluster, attempt, until, verdict

cluster = Cluster("--sources", "a", "--workers", "2")
other = cluster.connect(2)
other.execute("CREATE TABLE a.t (id int PRIMARY KEY)")
other.execute("INSERT INTO a.t SELECT generate_series(1, 500000)")
UNCHANGED = "CREATE OR REPLACE MATERIALIZED VIEW same AS SELECT id FROM a.t WHERE id = 1"
other.execute(UNCHANGED)


def query(label):
    return f"SELECT '{label}'::text AS definition, count(*) FROM a.t l JOIN a.t r ON l.id = r.id + 1"


def pending(view):
    return attempt(other, f"SELECT replacement FROM freshet.views WHERE name = '{view}'")[0][0]


def trial(n, trouble, restates=True):
    view, db, answer = f"v{n}", cluster.connect(), []
    db.execute(f"CREATE MATERIALIZED VIEW {view} AS {query('old')}")
    db.execute(f"SELECT * FROM {view}")
    db.execute("BEGIN")
    xid = db.execute("SELECT pg_current_xact_id()::text").fetchone()[0]
    db.execute(f"CREATE OR REPLACE MATERIALIZED VIEW {view} AS {query('new')}")
    if restates:
        db.execute(UNCHANGED)
    if trouble == "timeout":
        db.execute("SET LOCAL statement_timeout = 150")
    commit = threading.Thread(target=lambda: answer.append(attempt(db, "COMMIT")))
    commit.start()
    if trouble == "cancel":
        while commit.is_alive() and not pending(view):
            pass
        db.cancel_safe()
    commit.join()
    time.sleep(3)
    assert until(lambda: not pending(view), 60), "the replacement never ended"
    status = attempt(other, f"SELECT pg_xact_status('{xid}')")[0][0]
    shown = attempt(other, f"SELECT definition FROM {view}")[0][0]
    print(f"{trouble}: COMMIT got {answer[0] or 'through'}; the status is {status}; the definition is {shown}")
    other.execute(f"DROP MATERIALIZED VIEW {view}")
    return status, shown


assert trial(0, "none") == ("committed", "new"), "the control failed"
assert trial(9, "cancel", restates=False) == ("aborted", "old"), "the control failed"
results = [trial(n, trouble) for n, trouble in enumerate(["cancel", "timeout"] * 2, 1)]
lies = sum(result not in (("committed", "new"), ("aborted", "old")) for result in results)
verdict(not lies, f"{lies} of {len(results)} statuses disagree with the view: {results}")
