"""Promise 6, and docs/reference/collations.md: a statement that reads only followed databases with one default collation has
that collation, "directly or through views", so that it gives what it gives upstream.

Steps: follow a database whose default is ICU's en-US, with the documents {"name": "émile"} and {"name": "Zoe"}.
  1. Read upper(doc ->> 'name') through a view that also uses now().
  2. Store it with INSERT INTO a built-in table SELECT ... FROM the followed one.
  3. Sort a jsonb column of jsonb_to_record.
Expected: ÉMILE, ÉMILE and émile first, as upstream and as from the table itself.
Got: éMILE, éMILE and Zoe first: all three are computed under C.
"""

from harness import Cluster, Postgres, attempt, follow, until, verdict

pg = Postgres(initdb=("-E", "UTF8", "--locale=C", "--locale-provider=icu", "--icu-locale=en-US"))
up = pg.connect()
up.execute("""CREATE SCHEMA shop; CREATE TABLE shop.people (id int PRIMARY KEY, doc jsonb, joined timestamptz);
    INSERT INTO shop.people VALUES (1, '{"name": "émile"}', '2020-01-01'), (2, '{"name": "Zoe"}', '2020-01-01');
    CREATE PUBLICATION p FOR TABLE shop.people;
    CREATE SCHEMA a; CREATE TABLE a.names (id int PRIMARY KEY, name text)""")
db = Cluster("--sources", "a", "--workers", "2").connect()
follow(db, "shop", pg)
assert until(lambda: attempt(db, "SELECT count(*) FROM shop.people") == [(2,)], 60)
db.execute("CREATE TABLE a.names (id int PRIMARY KEY, name text)")
for side, kind in ((db, "MATERIALIZED VIEW"), (up, "VIEW")):
    side.execute(f"CREATE {kind} members AS SELECT id, doc FROM shop.people WHERE joined < now()")
    side.execute(f"CREATE {kind} shouted AS SELECT id, upper(doc ->> 'name') AS name FROM members")
    side.execute("INSERT INTO a.names SELECT id, upper(doc ->> 'name') FROM shop.people")

wrong = []
for query in (
    "SELECT upper(doc ->> 'name') FROM shop.people WHERE id = 1",
    "SELECT upper(doc ->> 'name') FROM members WHERE id = 1",
    "SELECT name FROM shouted WHERE id = 1",
    "SELECT name FROM a.names WHERE id = 1",
    "SELECT id FROM shop.people, jsonb_to_record(doc) AS r (name jsonb) ORDER BY name",
):
    got, expected = attempt(db, query), attempt(up, query)
    if got != expected:
        wrong.append(f"{query} gives {got}, not {expected}")
verdict(not wrong, "; ".join(wrong) or "all agree with PostgreSQL")
