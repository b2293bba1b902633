"""Promise 6: three small ways in which a followed table is read otherwise than upstream.

1. COPY parent TO STDOUT. Expected: the parent's own row. Got: its child's too, so an export of both tables has it twice.
2. A table's replica identity is a unique index under another collation than its column's, so 'a' and 'A' both equal 'a'.
   Expected: SELECT (SELECT v FROM t WHERE k = 'a') fails with 21000. Got: two rows, from a SELECT without FROM.
3. A built-in column and a followed one both have COLLATE "en-x-icu". Expected: they can be joined. Got: 42P22, "en-x-icu" and "en-x-icu".
"""

from harness import Cluster, Postgres, attempt, follow, until, verdict

pg = Postgres()
up = pg.connect()
up.execute("""CREATE SCHEMA shop; CREATE SCHEMA a;
    CREATE TABLE shop.parent (id int PRIMARY KEY); CREATE TABLE shop.child (PRIMARY KEY (id)) INHERITS (shop.parent);
    INSERT INTO shop.parent VALUES (1); INSERT INTO shop.child VALUES (2);
    CREATE COLLATION blind (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
    CREATE TABLE shop.t (k text COLLATE blind NOT NULL, v int, word text COLLATE "en-x-icu");
    CREATE UNIQUE INDEX exact ON shop.t (k COLLATE "C"); ALTER TABLE shop.t REPLICA IDENTITY USING INDEX exact;
    INSERT INTO shop.t VALUES ('a', 1, 'x'), ('A', 2, 'y');
    CREATE PUBLICATION p FOR TABLES IN SCHEMA shop""")
db = Cluster("--sources", "a", "--workers", "2").connect()
for side in (db, up):
    side.execute('CREATE TABLE a.words (word text COLLATE "en-x-icu" PRIMARY KEY)')
    side.execute("INSERT INTO a.words VALUES ('x')")
follow(db, "shop", pg)
assert until(lambda: attempt(db, "SELECT count(*) FROM shop.t, shop.parent") == [(4,)], 60)


def answer(side, query):
    if query.startswith("COPY"):
        with side.cursor().copy(query) as copy:
            return sorted(copy.rows())
    result = attempt(side, query)
    return result[:5] if isinstance(result, str) else result


wrong = []
for query in (
    "COPY shop.parent TO STDOUT",
    "SELECT (SELECT v FROM shop.t WHERE k = 'a')",
    "SELECT v FROM shop.t JOIN a.words w ON w.word = t.word",
):
    got, expected = answer(db, query), answer(up, query)
    if got not in (expected, "0A000"):
        wrong.append(f"{query} gives {got}, not {expected}")
verdict(not wrong, "; ".join(wrong) or "all agree with PostgreSQL")
