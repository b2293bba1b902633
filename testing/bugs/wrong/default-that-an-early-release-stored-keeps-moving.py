"""A DEFAULT 'now' that 0.2.0 stored goes on moving after an upgrade, and only a new table mends that.

Promise: P71.
Steps: make the table on 0.2.0, and give it a row. Upgrade its folder, set the default again, and insert two more, one after the other.
Expected: both have the time of ALTER TABLE, as in PostgreSQL, and the first row is as it was.
Got: SET DEFAULT was refused.
Cause: 0.2.0 stored the same expression as for DEFAULT now(), and no text, so no upgrade can tell the two apart.
"""

from harness import Cluster, attempt, release, verdict

cluster = Cluster("--sources", "a", "--workers", "2", memory_mb=3500, launcher=release("6086a119"))
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY, at timestamptz DEFAULT 'now')")
db.execute("INSERT INTO a.t VALUES (0)")
before = db.execute("TABLE a.t").fetchall()
cluster.upgrade()
db = cluster.connect()
answer = attempt(db, "ALTER TABLE a.t ALTER at SET DEFAULT 'now'")
db.execute("INSERT INTO a.t VALUES (1)")
db.execute("INSERT INTO a.t VALUES (2)")
rows = db.execute("TABLE a.t ORDER BY id").fetchall()
verdict(rows[:1] == before and rows[1][1] == rows[2][1], f"ALTER gave {answer}, and the rows are {rows}")
