"""A MySQL SET whose first member is the empty string is shown with a comma that MySQL's text lacks.

Promise: a SET is "its text", and "values ... are MySQL's own" (P296).
Steps: store every value of SET('', 'cold', 'bulk'). The control is SET('dry', 'cold', 'bulk').
Expected: MySQL's text, such as 'cold', or that the column is left out.
Got: ',cold'.
Cause (read): Cell.addWhole joins all the members with commas. MySQL writes a comma only once it has written something.
"""

from harness import Cluster, attempt, until, verdict
from mysqls import Mysql

server = Mysql()
server.rows(
    "CREATE TABLE t (id int PRIMARY KEY, control set('dry', 'cold', 'bulk'), v set('', 'cold', 'bulk'))",
    *(f"INSERT INTO t VALUES ({bits}, {bits}, {bits})" for bits in range(8)),
)
db = Cluster("--sources", "").connect(options="-c statement_timeout=60s")
db.execute(f"CREATE SOURCE m FROM MYSQL (primary '{server.url}')")
assert until(
    lambda: (
        attempt(db, "SELECT control::text FROM m.t ORDER BY id") == server.rows("SELECT control FROM t ORDER BY id")
    ),
    60,
)
got, right = attempt(db, "SELECT v::text FROM m.t ORDER BY id"), server.rows("SELECT v FROM t ORDER BY id")
verdict(got == right or str(got).startswith("42703"), f"{got} for MySQL's {right}")
