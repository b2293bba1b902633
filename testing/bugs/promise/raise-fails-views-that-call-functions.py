"""The raise to version 6 fails plain and materialized views that 0.4.0 served, if they call functions in certain ways.

Promise: P94, P123 and P125. journal/bugs/inlined-body-changes-its-meaning.md says that a stored query "is still planned".
Steps: 0.4.0 makes a plain and a materialized view of each query. This build restarts the cluster, and raises it. The control doesn't raise it.
Expected: the same rows. Got: the raise succeeds with no warning. The materialized views then give 55000, and the plain ones 42803, 42P22 or 0A000.
Cause: PostgreSQL refuses the first two queries, but Grouping.withKeys forgives a stored text only a call in the select list, and not one among
    the keys. PostgreSQL answers the other two as 0.4.0 did. Resolver.asParameters gives both parameters the arguments' conflict of collations,
    though an inlined body never brings them together. And what WrittenCalls has wrapped is no longer seen to be constant.
"""

import os

from harness import Cluster, attempt, release, verdict

QUERIES = {
    "spelt_out": "SELECT upper(code) AS code, count(*) FROM a.t GROUP BY tidy(code)",
    "two_functions": "SELECT shout(code), count(*) FROM a.t GROUP BY tidy(code)",
    "two_collations": "SELECT id, matches(name, sku) FROM a.t",
    "constant_call": "SELECT id, lag(id, step(id)) OVER (ORDER BY id) FROM a.t",
}
cluster = Cluster("--sources", "a", "--workers", "2", memory_mb=4000, launcher=release("c3e0c946"))
db = cluster.connect()
db.execute("""
CREATE TABLE a.t (id int PRIMARY KEY, code text, name text COLLATE "en-x-icu", sku text COLLATE "C");
CREATE FUNCTION tidy(x text) RETURNS text IMMUTABLE RETURN upper(x);
CREATE FUNCTION shout(x text) RETURNS text IMMUTABLE RETURN upper(x) || '!';
CREATE FUNCTION matches(x text, y text) RETURNS bool IMMUTABLE LANGUAGE sql AS $$ SELECT x ILIKE 'a%' OR y = 'b' $$;
CREATE FUNCTION step(x int) RETURNS int IMMUTABLE RETURN 1""")
db.execute("INSERT INTO a.t VALUES (1, 'x', 'Ann', 'a'), (2, 'X', 'bob', 'b'), (3, 'y', 'Cy', 'c')")
for name, query in QUERIES.items():
    db.execute(f"CREATE VIEW plain_{name} AS {query}")
    db.execute(f"CREATE MATERIALIZED VIEW {name} AS {query}")


def contents():
    session = cluster.connect(options="-c statement_timeout=60s")
    return {
        kind + name: attempt(session, f"SELECT * FROM {kind}{name} ORDER BY 1")
        for name in QUERIES
        for kind in ("", "plain_")
    }


before = contents()
assert all(isinstance(rows, list) for rows in before.values()), before
cluster.upgrade()
if not os.environ.get("BUG_CONTROL"):
    cluster.freshet("versions", "--raise")
changed = {name: rows[:5] for name, rows in contents().items() if rows != before[name]}
verdict(not changed, f"these no longer give their rows: {changed}")
