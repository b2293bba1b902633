"""Literals lose a followed database's collation once their statement also reads a built-in table.

Promise: P149, and docs/reference/collations.md: such text "gets the default of the followed database that the statement reads".
Steps: follow an English database, and join its table with a built-in one, in a query and in a view.
Expected: English for the literals, and C for the built-in table's text. Got: C for all. 0.4.0 has the bug too.
Cause: a statement whose sources disagree had no default at all.
"""

from harness import Cluster, Postgres, attempt, follow, verdict

pg = Postgres(initdb=("-E", "UTF8", "--locale=C", "--locale-provider=icu", "--icu-locale=en"))
pg.connect().execute("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1); CREATE PUBLICATION p FOR TABLE t")
db = Cluster("--sources", "a", "--workers", "1", memory_mb=4000).connect()
follow(db, "s", pg)
db.execute("CREATE TABLE a.u (name text PRIMARY KEY); INSERT INTO a.u VALUES ('a')")
query = "SELECT 'a' < 'B', upper('é'), name < 'B', upper(name || 'é') FROM s.t, a.u"
db.execute(f"CREATE MATERIALIZED VIEW v (a, b, c, d) AS {query}")
got = [attempt(db, "TABLE v"), attempt(db, query)]
verdict(got == [[(True, "É", False, "Aé")]] * 2, f"they gave {got}")
