"""A followed row that was over 16 MB goes on failing its views after an UPDATE has made it small enough.

Promise: docs/reference/postgres-sources.md, "A value that makes it bigger ... fails only the views that read its column, until it is mended"; P18. The error says "Update or delete that row".
Steps: a row has two values of 10 MB, so the second is refused. UPDATE sets the first to 'x'.
Expected: the view recovers, since the row now takes 10 MB. Got: 54000 "makes its row bigger than 16 MB" still.
"""

from harness import Cluster, Postgres, attempt, follow, verdict, wal_position

pg = Postgres()
up = pg.connect()
up.execute("""CREATE TABLE docs (id int PRIMARY KEY, a text, b text);
    CREATE PUBLICATION p FOR ALL TABLES""")
db = Cluster("--sources", "", "--workers", "2").connect()
follow(db, "shop", pg)
db.execute("SET statement_timeout = '60s'")


def read(query):
    position = wal_position(up)
    db.execute(f"SET freshet.min_frontier = 'shop:{position}'")
    return attempt(db, query)


db.execute("CREATE MATERIALIZED VIEW v AS SELECT length(b) FROM shop.docs")
assert read("SELECT * FROM v") == []
up.execute("INSERT INTO docs VALUES (1, repeat('a', 10000000), repeat('b', 10000000))")
assert read("SELECT * FROM v").startswith("54000")
up.execute("UPDATE docs SET a = 'x'")
got = read("SELECT * FROM v")
verdict(got == [(10000000,)], f"the view gives {got}")
