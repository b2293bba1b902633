"""A read of one row of a followed table scans it if the key is plain numeric, or if a partitioned table lacks the row.

Steps: follow tables of a million rows. Read each by its key, and take the fastest of 50 reads.
Expected: none takes three times as long as with an integer key.
Got: both do.
Control: BUG_CONTROL=1 has tables of 100 rows.
"""

import os
import timeit

from harness import Cluster, Postgres, verdict

ROWS = 100 if os.environ.get("BUG_CONTROL") else 1_000_000
server = Postgres()
upstream = server.connect()
upstream.execute("""
    CREATE TABLE whole (id int PRIMARY KEY, n int); CREATE TABLE exact (id numeric PRIMARY KEY, n int);
    CREATE TABLE parted (id int PRIMARY KEY, n int) PARTITION BY RANGE (id); CREATE TABLE part PARTITION OF parted DEFAULT;
    CREATE PUBLICATION everything FOR ALL TABLES WITH (publish_via_partition_root)""")
TABLES = "whole", "exact", "parted"
for table in TABLES:
    upstream.execute(f"INSERT INTO {table} SELECT generate_series(1, {ROWS}), 1")
db = Cluster("--sources", "a", "--workers", "2", memory_mb=4000).connect()
db.execute(f"CREATE SOURCE pg FROM POSTGRES (primary '{server.url}', publication 'everything')")


def fastest(table):
    return 1000 * min(timeit.repeat(lambda: db.execute(f"SELECT n FROM pg.{table} WHERE id = 0"), number=1, repeat=50))


millis = {table: round(fastest(table), 1) for table in TABLES}
verdict(max(millis.values()) < 3 * millis["whole"], f"the fastest read, in ms: {millis}")
