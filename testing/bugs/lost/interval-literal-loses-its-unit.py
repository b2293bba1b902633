"""A literal such as '3 days 4' for an interval column with fields is stored wrongly, if its statement is sent alone as a simple query.

Promise 6: an answer is one that PostgreSQL could give.

Steps: insert '3 days 4' into a column of type interval day to hour, as psql would send it.
Expected: 3 days 04:00:00, as in PostgreSQL, and as here when another statement shares the query string.
Got: 3 days. The literal was turned into a parameter, and read without the column's fields.
"""

from harness import Cluster, verdict

db = Cluster("--sources", "a", "--workers", "2").connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY, span interval day to hour)")
db.execute("INSERT INTO a.t VALUES (1, '3 days 4')")
stored = db.execute("SELECT span::text FROM a.t").fetchone()[0]
verdict(stored == "3 days 04:00:00", f"stored {stored!r}, where PostgreSQL stores '3 days 04:00:00'")
