"""The text that a function reads from a followed database sorts by its bytes, if the statement also reads a built-in table.

Promise: P149 and P71. Text "gets the default of the database that it was made from", and "a default of C gives way to any other".
Steps: a followed database has ICU's English as its default. Functions return its names, in statements that read a built-in table of numbers.
    The control takes the numbers from generate_series.
Expected: 'ann' sorts first, upper('élan') is 'ÉLAN', and ILIKE 'ÉLAN' finds it, as in PostgreSQL and in 0.4.0.
Got: 'Bob', 'éLAN' and no row, with no error, in a materialized view too.
Cause: Resolver.asResult strips the body's collation when no argument has one, and with it the database that the text came from.
    Where a statement's databases have different defaults, nothing puts that back.
"""

import os

from harness import Cluster, Postgres, attempt, follow, verdict

pg = Postgres(initdb=("-E", "UTF8", "--locale=C", "--locale-provider=icu", "--icu-locale=en"))
pg.connect().execute("""
CREATE TABLE people (id int PRIMARY KEY, name text);
ALTER TABLE people REPLICA IDENTITY FULL;
INSERT INTO people VALUES (1, 'ann'), (2, 'Bob'), (3, 'élan');
CREATE PUBLICATION p FOR TABLE people""")
db = Cluster("--sources", "a", "--workers", "1", memory_mb=4000).connect(options="-c statement_timeout=60s")
follow(db, "shop", pg)
db.execute("""
CREATE TABLE a.picked (id int PRIMARY KEY);
CREATE FUNCTION name_of(x int) RETURNS text STABLE LANGUAGE sql AS 'SELECT name FROM shop.people WHERE id = x';
CREATE FUNCTION everyone() RETURNS TABLE (id int, name text) STABLE LANGUAGE sql AS 'SELECT id, name FROM shop.people'""")
db.execute("INSERT INTO a.picked VALUES (1), (2), (3)")
picked = "generate_series(1, 3) AS picked (id)" if os.environ.get("BUG_CONTROL") else "a.picked"
expected = {
    f"SELECT name_of(id) FROM {picked} ORDER BY 1 LIMIT 1": "ann",
    f"SELECT upper(name_of(id)) FROM {picked} WHERE id = 3": "ÉLAN",
    f"SELECT name FROM everyone() JOIN {picked} USING (id) WHERE name ILIKE 'ÉLAN'": "élan",
}
wrong = {}
for number, (query, value) in enumerate(expected.items()):
    db.execute(f"CREATE MATERIALIZED VIEW v{number} AS {query}")
    wrong |= {read: got for read in (query, f"TABLE v{number}") if (got := attempt(db, read)) != [(value,)]}
verdict(not wrong, f"these are wrong: {wrong}")
