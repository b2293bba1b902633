"""While a big table is copied beside the stream, a read of another table gives 40001, though every server is well.

Promise: docs/guides/postgres.md ("All other views go on"), and docs/guides/transactions.md, which gives 40001 only for a source that was out of reach.
Steps: a table of 3 million rows enters the publication. An empty table is read again and again for 30 s.
Expected: every read answers. Got, on a busy machine: one failed after 5 s, since its "moment lacks source s, which did not answer".
"""

import time

from harness import PORT, Cluster, Postgres, attempt, follow, verdict

pg = Postgres(settings=["fsync=off"])
up = pg.connect()
up.execute("""CREATE TABLE t (id int PRIMARY KEY); CREATE PUBLICATION p FOR TABLE t;
    CREATE TABLE late (id int PRIMARY KEY, n int); INSERT INTO late SELECT i, i FROM generate_series(1, 3000000) i""")
standby = Postgres("standby", port=PORT + 1001, copy_of=pg)
db = Cluster("--sources", "", "--workers", "1", memory_mb=4000).connect(prepare_threshold=None)
follow(db, "s", pg, standby)
db.execute("TABLE s.t")
up.execute("ALTER PUBLICATION p ADD TABLE late")
end, errors, longest = time.time() + 30, [], 0
while (start := time.time()) < end:
    errors += filter(None, [attempt(db, "TABLE s.t")])
    longest = max(longest, time.time() - start)
    time.sleep(0.7)
verdict(not errors, f"the longest read took {longest:.1f} s, and the errors were {errors}")
