"""A followed xml column that is cast with ::text, as the manual says to, gives other text than in PostgreSQL, so a view has other rows.

Promise: P71 and P66 (an answer is one that PostgreSQL could give); docs/guides/postgres.md, Types: "Anything else is refused: cast it with ::text".
Steps: a table has an xml document that starts with the usual <?xml version="1.0" encoding="UTF-8"?>. A view has its length, its md5,
  and whether it starts with '<?xml'.
Expected: as PostgreSQL (46, ..., true). Got: (8, another md5, false). The cast is now refused, so the manual's way to use such a value is lost.
"""

from harness import Cluster, Postgres, attempt, follow, verdict

pg = Postgres()
up = pg.connect()
up.execute("""CREATE TABLE docs (id int PRIMARY KEY, doc xml); CREATE PUBLICATION p FOR ALL TABLES;
    INSERT INTO docs VALUES (1, '<a>1</a>'), (2, '<?xml version="1.0" encoding="UTF-8"?><a>1</a>')""")
db = Cluster("--sources", "", "--workers", "2", memory_mb=4000).connect()
follow(db, "shop", pg)
db.execute("SET statement_timeout = '60s'")
query = (
    "SELECT id, length(doc::text) AS size, md5(doc::text) AS digest, starts_with(doc::text, '<?xml') AS declared FROM "
)
made = attempt(db, f"CREATE MATERIALIZED VIEW v AS {query} shop.docs")
got = made or attempt(db, "SELECT * FROM v ORDER BY id")
expected = up.execute(query + "docs ORDER BY id").fetchall()
if isinstance(got, str):
    verdict(False, got)
assert got[0] == expected[0], "the control differs"
verdict(got == expected, f"the view has {got[1]}, and PostgreSQL {expected[1]}")
