"""Seven statements that 0.4.0 answered as PostgreSQL does are now wrong or refused.

Promise: P71 and P141.
Steps: each statement of CASES goes to Freshet and to PostgreSQL. The control sends the near one beside it.
Expected: the same answers. Got, with the cause of each:
    1. A bare string for an object. FunctionCalls.rows notes the column as a scalar, so a join that has only that column passes for one too.
    2. and 3. The built-in's answer, and 42883. FunctionChoice.mayCompete takes a name in quotes for SQL's keyword.
    4. 42P17. NamingLiterals notes a regclass literal as a use of the view, which then counts as a cycle.
    5. and 6. 0A000 where there is only one row. SettingUses.check refuses any SELECT that has a FROM.
    7. 54001 for calls that are nested 12 deep, where the limit is 300. WrittenCalls and the second binding multiply what is counted.
"""

import os

from harness import Cluster, Postgres, attempt, verdict

SETUP = """
CREATE TABLE a.t (id int PRIMARY KEY, name text);
CREATE FUNCTION names() RETURNS TABLE (name text) STABLE LANGUAGE sql AS 'SELECT name FROM a.t';
CREATE FUNCTION "greatest"(x int, y int) RETURNS int IMMUTABLE STRICT RETURN CASE WHEN x > y THEN x ELSE y END;
CREATE FUNCTION "position"(x int) RETURNS int IMMUTABLE RETURN x + 7;
CREATE FUNCTION plus(x bigint, y bigint DEFAULT 5) RETURNS bigint IMMUTABLE STRICT RETURN x + y;
CREATE VIEW v AS SELECT 1 AS n"""
CASES = [
    ("SELECT to_jsonb(j) FROM ({0} x JOIN {0} y USING (name)) j", "names()", "(SELECT * FROM names())"),
    ('SELECT {}"greatest"(id, NULL) FROM a.t', "", "public."),
    ('SELECT {}"position"(id) FROM a.t', "", "public."),
    ("CREATE OR REPLACE VIEW v AS SELECT 1 AS n, '{}'::regclass::text AS origin", "v", "a.t"),
    ("SELECT set_config('x.y', max(id)::text, false), current_setting('{}') FROM a.t", "x.y", "x.z"),
    ("SELECT set_config('x.z', current_setting('x.z') || 'a', false) {}", "FROM a.t WHERE id = 1", ""),
    (f"SELECT {'plus(' * 12}id{')' * 12} FROM a.t {{}} ORDER BY 1", "GROUP BY ROLLUP (id)", ""),
]

server = Postgres().connect()
server.execute("CREATE SCHEMA a")
db = Cluster("--sources", "a", "--workers", "1", memory_mb=4000).connect()
for connection in server, db:
    connection.execute(SETUP)
    connection.execute("INSERT INTO a.t VALUES (1, 'Ann')")
    connection.execute("SET x.z = '1'")
differing = {}
for number, (form, trigger, control) in enumerate(CASES, 1):
    statement = form.format(control if os.environ.get("BUG_CONTROL") else trigger)
    expected, got = attempt(server, statement), attempt(db, statement)
    assert isinstance(expected, list), expected
    if got != expected:
        print(statement, "\n  PostgreSQL:", expected, "\n  Freshet:", got)
        differing[number] = got[:5]
verdict(not differing, f"these differ from PostgreSQL: {differing}")
