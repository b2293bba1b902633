"""A scalar subquery doubles its outer row, where PostgreSQL fails, if the replica identity's index tells apart values that the column holds equal.

Promise: an answer is one that PostgreSQL could give (promise 6).
Steps: a citext column whose replica identity is a unique index with text_ops holds 'ann' and 'Ann'. Look it up in a scalar subquery.
  A column with a nondeterministic collation and an index with COLLATE "C" does the same.
Expected: 21000, more than one row returned by a subquery.
Got: two rows for one order.
"""

from harness import Cluster, Postgres, attempt, follow, verdict

pg = Postgres()
up = pg.connect()
up.execute("""
    CREATE EXTENSION citext;
    CREATE TABLE users (name citext NOT NULL, discount int); CREATE UNIQUE INDEX exact ON users (name text_ops);
    ALTER TABLE users REPLICA IDENTITY USING INDEX exact; INSERT INTO users VALUES ('ann', 1), ('Ann', 2);
    CREATE TABLE orders (id int PRIMARY KEY, buyer citext); INSERT INTO orders VALUES (1, 'ann'); CREATE PUBLICATION p FOR ALL TABLES""")
db = Cluster("--sources", "", "--workers", "2").connect()
follow(db, "shop", pg)
query = "SELECT id, (SELECT discount FROM {0}.users WHERE name = buyer) FROM {0}.orders"
shown, wanted = attempt(db, query.format("shop")), attempt(up, query.format("public"))
verdict(str(shown)[:5] in ("21000", "0A000"), f"Freshet gives {shown}, and PostgreSQL {wanted}")
