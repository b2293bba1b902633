"""An array that a query makes of followed boxes or PostGIS values can't be cast to text.

Promise (docs/reference/postgres-sources.md, Types): "For anything else, cast the value with ::text."
Steps: follow a box column, and one of a stand-in for PostGIS's geometry. Cast their array_agg to text in a view.
Expected: PostgreSQL's text, with semicolons and colons. Got: 0A000.
"""

from harness import Cluster, Postgres, attempt, follow, verdict

pg = Postgres()
up = pg.connect()
up.execute("""CREATE TYPE geometry;
    CREATE FUNCTION geometry_in(cstring) RETURNS geometry LANGUAGE internal STRICT IMMUTABLE AS 'textin';
    CREATE FUNCTION geometry_out(geometry) RETURNS cstring LANGUAGE internal STRICT IMMUTABLE AS 'textout';
    CREATE TYPE geometry (INPUT = geometry_in, OUTPUT = geometry_out, LIKE = text, DELIMITER = ':');
    CREATE TABLE t (id int PRIMARY KEY, b box, g geometry); CREATE PUBLICATION p FOR TABLE t;
    INSERT INTO t VALUES (1, '(1,1),(0,0)', '0101'), (2, NULL, NULL), (3, '(2,2),(1,1)', '01F0')""")
db = Cluster("--sources", "", "--workers", "1", memory_mb=4000).connect()
follow(db, "s", pg)
query = "SELECT array_agg(b ORDER BY id)::text AS boxes, concat(array_agg(g ORDER BY id)) AS places FROM "
got = attempt(db, f"CREATE MATERIALIZED VIEW v AS {query} s.t") or attempt(db, "TABLE v")
expected = attempt(up, query + "t")
verdict(got == expected, f"the view gives {got}, and PostgreSQL {expected}")
