"""In a join with a built-in table, text made from a followed enum or json falls back to C once the value has passed through a
subquery, a window, UNION ALL, VALUES or a view.

Promise 6. docs/reference/collations.md says that such text has the default of the database whose columns it is made from.
Steps: follow an English database, join a table of it to a built-in one, and take upper() of an enum's label.
Expected: 'ÉMILE', as without the join, or an error. Got: 'éMILE'.
"""

from harness import Cluster, Postgres, attempt, follow, verdict

pg = Postgres(initdb=("-E", "UTF8", "--locale=C", "--locale-provider=icu", "--icu-locale=en"))
pg.connect().execute("""CREATE TYPE who AS ENUM ('émile'); CREATE TABLE t (id int PRIMARY KEY, m who, j json);
    INSERT INTO t VALUES (1, 'émile', '{"name": "émile"}'); CREATE PUBLICATION p FOR TABLE t""")
db = Cluster("--sources", "own", "--workers", "1", memory_mb=5000).connect()
follow(db, "en", pg)
db.execute("CREATE TABLE own.t (id int PRIMARY KEY); INSERT INTO own.t VALUES (1)")
JOIN = "en.t a JOIN own.t b USING (id)"
db.execute(f"CREATE MATERIALIZED VIEW v AS SELECT m, j FROM {JOIN}")
queries = [
    "SELECT upper((SELECT m FROM en.t a WHERE a.id = b.id)::text) FROM own.t b",
    "SELECT upper((ARRAY(SELECT m FROM en.t))[1]::text) FROM own.t",
    f"SELECT upper(first_value(j) OVER (PARTITION BY id) ->> 'name') FROM {JOIN}",
    f"SELECT DISTINCT upper(m::text) FROM (SELECT m FROM {JOIN} UNION ALL SELECT m FROM en.t) u",
    f"SELECT upper(x::text) FROM {JOIN}, LATERAL (VALUES (m)) v (x)",
    "SELECT upper(m::text) FROM v",
    "SELECT upper(j ->> 'name') FROM v",
]
answers = {query: attempt(db, query) for query in queries}
wrong = {q: got for q, got in answers.items() if got != [("ÉMILE",)] and str(got)[:5] not in ("42P22", "0A000")}
verdict(not wrong, f"{len(wrong)} of {len(queries)} queries are wrong: {wrong}")
