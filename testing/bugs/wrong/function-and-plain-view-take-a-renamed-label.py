"""Once an enum's labels have been renamed, a literal in a function or in a plain view comes to mean another value.

Promise 6. In PostgreSQL a view, and a body after RETURN, keep the value that a label stood for.
Steps: filter by m = 'lo' in a function, and in a plain view over a materialized one. Swap the labels' names. Then RESYNC.
Expected: row 1 throughout, or 55000. Got: row 2 from the function at once, and from the plain view after RESYNC.
"""

from harness import Cluster, Postgres, attempt, follow, until, verdict

pg = Postgres()
up = pg.connect()
up.execute("""CREATE TYPE e AS ENUM ('lo', 'hi'); CREATE TABLE t (id int PRIMARY KEY, m e);
    INSERT INTO t VALUES (1, 'lo'), (2, 'hi'); CREATE PUBLICATION p FOR TABLE t""")
db = Cluster("--sources", "", "--workers", "1", memory_mb=4000).connect(options="-c statement_timeout=15s")
follow(db, "s", pg)
db.execute("CREATE FUNCTION f() RETURNS int LANGUAGE sql RETURN (SELECT id FROM s.t WHERE m = 'lo')")
db.execute("CREATE MATERIALIZED VIEW of_f AS SELECT f()")
db.execute("CREATE MATERIALIZED VIEW base AS TABLE s.t")
db.execute("CREATE VIEW plain AS SELECT id FROM base WHERE m = 'lo'")


def wrong_answers(row):
    up.execute(f"INSERT INTO t VALUES ({row})")
    assert until(lambda: attempt(db, "SELECT max(id) FROM base") == [(row,)], 30)
    answers = {query: attempt(db, query) for query in ("SELECT f()", "TABLE of_f", "TABLE plain")}
    return {query: got for query, got in answers.items() if got != [(1,)] and str(got)[:5] != "55000"}


assert not wrong_answers(3)
for old, new in ("lo", "z"), ("hi", "lo"), ("z", "hi"):
    up.execute(f"ALTER TYPE e RENAME VALUE '{old}' TO '{new}'")
renamed = wrong_answers(4)
db.execute("ALTER SOURCE s RESYNC")
resynced = wrong_answers(5) | wrong_answers(6)
verdict(not renamed and not resynced, f"wrong after the renaming: {renamed}; after RESYNC: {resynced}")
