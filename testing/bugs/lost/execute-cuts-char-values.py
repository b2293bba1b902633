"""EXECUTE cuts an argument for a char(n) column to its first character, and stores that without an error.

Promise 6: an answer is one that PostgreSQL could give.

Steps: PREPARE an INSERT and a DELETE whose parameter is a char(3) column, and EXECUTE them with 'USD' and 'EUR'.
Expected, as in PostgreSQL: 'USD' is stored, and the DELETE removes the row with 'EUR'.
Got: 'U  ' is stored, and the DELETE removes the row with 'E' instead.
"""

from harness import Cluster, Postgres, attempt, verdict


def run(db):
    db.execute("CREATE TABLE a.prices (id int PRIMARY KEY, currency char(3))")
    db.execute("INSERT INTO a.prices VALUES (1, 'EUR'), (2, 'E')")
    db.execute("PREPARE put AS INSERT INTO a.prices VALUES ($1, $2)")
    db.execute("EXECUTE put(3, 'USD')")
    db.execute("PREPARE remove AS DELETE FROM a.prices WHERE currency = $1")
    db.execute("EXECUTE remove('EUR')")
    return attempt(db, "SELECT * FROM a.prices ORDER BY id")


reference = Postgres().connect()
reference.execute("CREATE SCHEMA a")
expected = run(reference)
got = run(Cluster("--sources", "a", "--workers", "2").connect())
verdict(got == expected, f"the table has {got}, and PostgreSQL's has {expected}")
