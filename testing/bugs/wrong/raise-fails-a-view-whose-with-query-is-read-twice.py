"""A view that reads a WITH query twice fails from the raise on, on a row that the WITH query leaves out. Its query still answers.

Promise: P125: after the raise "only a view whose plan, inputs or time zones change is computed again". Promises 2 and 6: the view equals
its query, as PostgreSQL computes it (sql/with-query-used-twice-is-no-fence.sql).
Steps: on 0.5.0, make such a view, whose outer query casts a text that is a number only in the WITH query's rows. Start this release, and
raise the version. The controls are the view before the raise, and the same view made after it.
Expected: (Ann, 1), as before.
Got: 22P02, invalid input syntax for type integer: "hello", until the view is replaced or the innocent row is deleted.
Cause (read): Context.bind binds again once it has found WITH queries that are read twice, and knows them by identity. StoredViewBinder.define
parses the text anew in each pass, so the second pass recognizes none, and the view is planned again with no fence.
"""

from harness import Cluster, attempt, release, verdict

QUERY = """
WITH refs AS (SELECT value FROM a.entries e JOIN a.fields f ON f.id = e.field WHERE kind = 'member')
SELECT name, (SELECT count(*) FROM refs) FROM a.members m JOIN refs ON m.id = refs.value::int"""
RIGHT = [("Ann", 1)]

cluster = Cluster("--sources", "a", "--workers", "2", memory_mb=3000, launcher=release("24d312d22"))
db = cluster.connect()
for statement in (
    "CREATE TABLE a.fields (id int PRIMARY KEY, kind text)",
    "CREATE TABLE a.entries (id int PRIMARY KEY, field int, value text)",
    "CREATE TABLE a.members (id int PRIMARY KEY, name text)",
    "INSERT INTO a.fields VALUES (1, 'member'), (2, 'note')",
    "INSERT INTO a.entries VALUES (1, 1, '7'), (2, 2, 'hello')",
    "INSERT INTO a.members VALUES (7, 'Ann')",
    f"CREATE MATERIALIZED VIEW earlier AS {QUERY}",
):
    db.execute(statement)
assert attempt(db, "TABLE earlier") == RIGHT, "the view was not right in 0.5.0"

cluster.upgrade()
db = cluster.connect(options="-c statement_timeout=60s")
assert attempt(db, "TABLE earlier") == RIGHT, "the control before the raise failed"
cluster.freshet("versions", "--raise")
db.execute(f"CREATE MATERIALIZED VIEW later AS {QUERY}")
assert attempt(db, "TABLE later") == attempt(db, QUERY) == RIGHT, "the control after the raise failed"
rows = attempt(db, "TABLE earlier")
verdict(rows == RIGHT, f"after the raise the view gives {rows}")
