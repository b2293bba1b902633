"""A DEFAULT 'now' that 0.2.0 stored goes on moving after an upgrade.

Promise: P71.
Steps: make the table on 0.2.0, upgrade its folder, and insert two rows, one after the other.
Expected: both have the time of CREATE TABLE, as in PostgreSQL.
Got: each has the time of its INSERT.
Cause: 0.2.0 stored the same expression as for DEFAULT now(), and no text.
Control: BUG_CONTROL=1 makes the table again.
"""

import os

from harness import Cluster, release, verdict

CREATE = "CREATE TABLE a.t (id int PRIMARY KEY, at timestamptz DEFAULT 'now')"
cluster = Cluster("--sources", "a", "--workers", "2", memory_mb=3500, launcher=release("6086a119"))
cluster.connect().execute(CREATE)
cluster.down()
cluster.launcher = "./freshet"
cluster.up()
db = cluster.connect()
if os.environ.get("BUG_CONTROL"):
    db.execute("DROP TABLE a.t")
    db.execute(CREATE)
db.execute("INSERT INTO a.t VALUES (1)")
db.execute("INSERT INTO a.t VALUES (2)")
(times,) = db.execute("SELECT count(DISTINCT at) FROM a.t").fetchone()
verdict(times == 1, f"two rows have {times} times")
