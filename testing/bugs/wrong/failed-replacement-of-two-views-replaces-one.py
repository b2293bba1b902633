"""A transaction that replaces two views gets 55000, and yet one of them is replaced.

Promise: P4 (after any error but 40003, nothing was committed), P21 (DDL commits or rolls back with its transaction) and P52.
docs/guides/changing-views.md: "Replacements in one transaction switch together", and of 55000: "In each case the old definition stays."
Steps: one transaction replaces views x and y. While they fill, another session replaces x again (or drops it). No fault.
Expected: the transaction gets 55000, and y keeps its old definition.
Got: it gets 55000, and y has the new definition, for good. Half of a failed transaction stands.
Control: with no second session, COMMIT succeeds and both views switch.
"""

import threading

from harness import Cluster, attempt, until, verdict

cluster = Cluster("--sources", "a", "--workers", "2")
db, other = cluster.connect(), cluster.connect(2)
db.execute("CREATE TABLE a.t (id int PRIMARY KEY)")
db.execute("INSERT INTO a.t SELECT generate_series(1, 500000)")


def query(label):
    return f"SELECT '{label}'::text AS definition, count(*) FROM a.t l JOIN a.t r ON l.id = r.id + 1"


def trial(n, meanwhile):
    x, y, answer = f"x{n}", f"y{n}", []
    for view in x, y:
        db.execute(f"CREATE MATERIALIZED VIEW {view} AS {query('old')}")
        db.execute(f"SELECT * FROM {view}")
    db.execute("BEGIN")
    for view in x, y:
        db.execute(f"CREATE OR REPLACE MATERIALIZED VIEW {view} AS {query('new')}")
    commit = threading.Thread(target=lambda: answer.append(attempt(db, "COMMIT")))
    commit.start()
    if meanwhile:
        while (
            commit.is_alive() and not attempt(other, f"SELECT replacement FROM freshet.views WHERE name = '{x}'")[0][0]
        ):
            pass
        other.execute(meanwhile.format(x=x))
    commit.join()
    shown = until(lambda: attempt(other, f"SELECT definition FROM {y}"), 5)[0][0]
    print(f"meanwhile {meanwhile and meanwhile[:24]}: COMMIT got {answer[0] or 'through'}; {y} is {shown}")
    db.execute(f"DROP MATERIALIZED VIEW IF EXISTS {x}, {y}")
    return answer[0], shown


assert trial(0, None) == ([], "new"), "the control failed"
again, drop = "CREATE OR REPLACE MATERIALIZED VIEW {x} AS " + query("third"), "DROP MATERIALIZED VIEW {x}"
results = [trial(n, meanwhile) for n, meanwhile in enumerate([again, drop] * 2, 1)]
failed = [shown for answer, shown in results if answer and not answer.startswith("40003")]
assert failed or any(answer for answer, _ in results), "no transaction was overtaken"
verdict("new" not in failed, f"{failed.count('new')} of {len(failed)} transactions that failed had replaced a view")
