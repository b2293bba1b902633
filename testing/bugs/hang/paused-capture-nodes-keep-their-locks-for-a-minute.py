"""With every capture node paused during a copy, DDL on that table waits, and its writers would wait behind that.

Promise: P70 of testing/checker/PROMISES.md.
Steps: a table enters the publication, and all capture nodes are paused while it is copied. PostgreSQL then alters it.
Expected: that returns at once. Got: it waits until the server ends the silent sessions, after 60 s.
"""

import time

from harness import Cluster, Postgres, attempt, follow, verdict

postgres = Postgres(settings=["fsync=off"])
upstream = postgres.connect()
upstream.execute("""CREATE TABLE small (id int PRIMARY KEY); CREATE PUBLICATION p FOR TABLE small;
    CREATE TABLE big AS SELECT id, repeat('x', 100) AS v FROM generate_series(1, 600000) id; ALTER TABLE big ADD PRIMARY KEY (id)""")
cluster = Cluster("--sources", "", "--workers", "1", memory_mb=4000)
db = cluster.connect()
follow(db, "s", postgres)
db.execute("TABLE s.small")
captures = cluster.nodes(role="capture")
upstream.execute("ALTER PUBLICATION p ADD TABLE big")
deadline = time.monotonic() + 60
while not upstream.execute("SELECT FROM pg_stat_activity WHERE query LIKE 'COPY (%' AND state = 'active'").fetchall():
    assert time.monotonic() < deadline, "no copy was seen"
for node in captures:
    cluster.pause(node)
upstream.execute("SET lock_timeout = '5s'")
answer = attempt(upstream, "ALTER TABLE big ADD note text")
for node in captures:
    cluster.resume(node)
verdict(not isinstance(answer, str), f"the ALTER TABLE gave {answer}")
