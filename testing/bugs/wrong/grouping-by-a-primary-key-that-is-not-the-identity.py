"""GROUP BY a followed table's primary key lets a query use its other columns, whatever its replica identity is.

Promise 6. Steps: follow a table with REPLICA IDENTITY USING INDEX on another column, and group by its primary key.
Expected: its rows. Got: 42803.
"""

from harness import Cluster, Postgres, attempt, follow, verdict

server = Postgres()
server.connect().execute("""CREATE TABLE t (id int PRIMARY KEY, code text NOT NULL UNIQUE);
    ALTER TABLE t REPLICA IDENTITY USING INDEX t_code_key; INSERT INTO t VALUES (1, 'a'); CREATE PUBLICATION p FOR ALL TABLES""")
db = Cluster("--sources", "", "--workers", "2").connect()
follow(db, "shop", server)
db.execute("SET statement_timeout = '60s'")
assert db.execute("SELECT id, code FROM shop.t").fetchall() == [(1, "a")]
got = attempt(db, "SELECT id, code FROM shop.t GROUP BY id")
verdict(got == [(1, "a")], f"the query gives {got}")
