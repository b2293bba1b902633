"""A parameter of no declared type before BETWEEN gives a false "cannot cast", if the two bounds are not of one type.

Promise: P71, P72 and P165. node-postgres and asyncpg declare no types, and psycopg none for a string.
Steps: ask which rows have `$1 BETWEEN since AND $2`, `... AND 'infinity'`, and between a timestamp and a date.
Expected: the row, as in PostgreSQL, where the first comparison settles the parameter's type. Got: 42846, such as "cannot cast type date to text".
Cause: ExpressionBinder.between binds the operand once, so the second comparison still takes it for untyped, and infers another type.
Control: the parameter has a cast.
"""

import os

from harness import Cluster, Postgres, attempt, verdict

server, db = Postgres().connect(), Cluster("--sources", "s", "--workers", "1", memory_mb=4000).connect()
server.execute("CREATE SCHEMA s")
day = "%s::date" if os.environ.get("BUG_CONTROL") else "%s"
answers = []
for connection in server, db:
    connection.execute("CREATE TABLE s.t (id int PRIMARY KEY, since date, made timestamp, due date)")
    connection.execute("INSERT INTO s.t VALUES (1, '2027-01-01', '2027-01-01', '2027-12-31')")
    answers.append(
        [
            attempt(connection, f"SELECT id FROM s.t WHERE {day} BETWEEN {bounds}", ["2027-06-01", *more])
            for bounds, more in [("since AND %s", ["2027-07-01"]), ("since AND 'infinity'", []), ("made AND due", [])]
        ]
    )
verdict(answers[0] == answers[1], f"PostgreSQL gives {answers[0]}, and Freshet {answers[1]}")
