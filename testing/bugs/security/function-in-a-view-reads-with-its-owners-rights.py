"""A function that a plain view calls reads tables with the rights of the view's owner.

Promise: P75, P71; docs/guides/definitions.md: a function "reads with the caller's rights", and these "work as in PostgreSQL".
Steps: ana may not read a.pay. A function reads it, and so does a view with security_invoker. She is granted a view over each.
Expected: 42501 for both, as in PostgreSQL, where both go by the current user under any view.
Got: the rows, through the function.
"""

from harness import Cluster, Postgres, attempt, verdict

SET_UP = """CREATE TABLE a.pay (id int PRIMARY KEY, amount int)
    INSERT INTO a.pay VALUES (1, 9000)
    CREATE USER ana PASSWORD 'ana'
    CREATE FUNCTION total() RETURNS bigint LANGUAGE sql RETURN (SELECT sum(amount) FROM a.pay)
    CREATE VIEW invoked WITH (security_invoker) AS TABLE a.pay
    CREATE VIEW over_function AS SELECT total()
    CREATE VIEW over_invoked AS TABLE invoked
    GRANT SELECT ON invoked, over_function, over_invoked TO ana
    SET ROLE ana"""

postgres = Postgres().connect()
postgres.execute("CREATE SCHEMA a; GRANT USAGE ON SCHEMA a TO PUBLIC")
answers = []
for db in Cluster("--sources", "a", "--workers", "2", memory_mb=4000).connect(), postgres:
    for statement in SET_UP.splitlines():
        db.execute(statement)
    answers.append([str(attempt(db, f"TABLE {view}"))[:12] for view in ("over_function", "over_invoked")])
verdict(answers[0] == answers[1], f"Freshet gives {answers[0]}, and PostgreSQL {answers[1]}")
