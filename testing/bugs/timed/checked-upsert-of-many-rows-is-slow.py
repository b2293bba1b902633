"""An upsert from a view takes four times as long as in 0.4.0, so that one which kept within its timeout no longer does.

Promise: a program that followed the manual of 0.4.0 keeps working.
Steps: copy a view of 100,000 rows into new tables, three times by a plain INSERT and three times with ON CONFLICT DO NOTHING.
Expected: the upsert takes under twice as long. So it does in 0.4.0.
"""

import time

from harness import Cluster, verdict

cluster = Cluster("--sources", "a,b", "--workers", "1")
db = cluster.connect()
db.execute("CREATE TABLE b.s (id int PRIMARY KEY, v int)")
db.execute("INSERT INTO b.s SELECT generate_series(1, 100000), 1")
db.execute("CREATE MATERIALIZED VIEW m AS TABLE b.s")
db.execute("REFRESH MATERIALIZED VIEW m")


def seconds(table, clause):
    db.execute(f"CREATE TABLE a.{table} (id int PRIMARY KEY, v int, w int)")
    began = time.monotonic()
    assert db.execute(f"INSERT INTO a.{table} TABLE m {clause}").rowcount == 100000
    return round(time.monotonic() - began, 1)


pairs = [(seconds(f"p{i}", ""), seconds(f"u{i}", "ON CONFLICT DO NOTHING")) for i in range(3)]
plain, upsert = zip(*pairs, strict=True)
verdict(min(upsert) < 2 * min(plain), f"plain inserts took {plain} s, and upserts {upsert} s")
