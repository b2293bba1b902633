"""Two SERIALIZABLE transactions both commit, though each has changed what the other read in a view or in another source.

Promise: P19, "Writes are atomic and serializable"; P71.
Steps: two doctors are on call. Each transaction counts them, finds two, and takes one off. It counts in a view, and then with
  the doctors in two sources. PostgreSQL gets the same statements, with a plain view and two schemas.
Expected: one of the two gets 40001, as in PostgreSQL. Across sources both may be refused with 0A000. Got: both commit, and nobody is on call.
Cause: a commit checks again only what was read of the tables of the source that it writes to.
Control: BUG_CONTROL=1 counts in the written table.
"""

import os

from harness import Cluster, Postgres, attempt, verdict

ON_CALL = "SELECT count(*) FROM {} WHERE on_call"
BOTH = f"SELECT ({ON_CALL.format('a.day')}) + ({ON_CALL.format('b.night')})"
CASES = {
    "view": ("TABLE staffed", "a.doctors", "a.doctors"),
    "two sources": (BOTH, "a.day", "b.night"),
}
if os.environ.get("BUG_CONTROL"):
    CASES = {"table": (ON_CALL.format("a.doctors"), "a.doctors", "a.doctors")}


def commits(one, two, view):
    for table, rows in {"a.doctors": "(1), (2)", "a.day": "(1)", "b.night": "(2)"}.items():
        one.execute(f"CREATE TABLE {table} (id int PRIMARY KEY, on_call bool DEFAULT true)")
        one.execute(f"INSERT INTO {table} (id) VALUES {rows}")
    one.execute(f"CREATE {view} staffed AS {ON_CALL.format('a.doctors')}")
    counts = {}
    for case, (read, *tables) in CASES.items():
        for db in one, two:
            db.execute("BEGIN ISOLATION LEVEL SERIALIZABLE")
            assert attempt(db, read) == [(2,)]
        counts[case] = 0
        for doctor, (db, table) in enumerate(zip((one, two), tables, strict=True), 1):
            answers = [attempt(db, f"UPDATE {table} SET on_call = false WHERE id = {doctor}"), attempt(db, "COMMIT")]
            if case == "two sources" and answers[0][:5] == "0A000":
                continue
            assert all(answer == [] or answer.startswith("40001") for answer in answers), answers
            counts[case] += answers == [[], []]
    return counts


server = Postgres()
server.connect().execute("CREATE SCHEMA a; CREATE SCHEMA b")
expected = commits(server.connect(), server.connect(), "VIEW")
cluster = Cluster("--sources", "a,b", "--workers", "1", memory_mb=4000)
got = commits(cluster.connect(1), cluster.connect(2), "MATERIALIZED VIEW")
verdict(
    got in (expected, expected | {"two sources": 0}),
    f"of two transactions, PostgreSQL commits {expected} and Freshet {got}",
)
