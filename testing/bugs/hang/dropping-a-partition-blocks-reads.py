"""Dropping the oldest partition of a followed table, as a retention job does, stops every read of its views.

Steps: a table has 2 million rows in its new partition and 10 in its old one. A view reads it. The old one is dropped.
Expected: reads go on, from the last frontier if need be, and the cost goes by the 10 rows.
Got: the whole table is copied and the view is filled again. Meanwhile reads give nothing, not even old rows.
"""

import time

from harness import PORT, Cluster, Postgres, attempt, until, verdict

server = Postgres(port=PORT + 600)
app = server.connect()
app.execute("""
    CREATE TABLE pings (id bigint PRIMARY KEY, vehicle int, kmh int) PARTITION BY RANGE (id);
    CREATE TABLE pings_old PARTITION OF pings FOR VALUES FROM (1) TO (11);
    CREATE TABLE pings_new PARTITION OF pings FOR VALUES FROM (11) TO (MAXVALUE);
    INSERT INTO pings SELECT g, g % 2000, g % 110 FROM generate_series(1, 2000010) g;
    CREATE PUBLICATION freshet FOR TABLE pings""")
reader = Cluster("--sources", "").connect()
reader.execute(f"CREATE SOURCE fleet FROM POSTGRES (primary '{server.url}', publication 'freshet')")
create = (
    "CREATE MATERIALIZED VIEW IF NOT EXISTS latest AS SELECT vehicle, max(id), count(*) FROM fleet.pings GROUP BY 1"
)
assert until(lambda: attempt(reader, create) == [], 30)
assert attempt(reader, "SELECT sum(count) FROM latest") == [(2000010,)]
time.sleep(5)

app.execute("DROP TABLE pings_old")
dropped, longest, rows = time.monotonic(), 0, None
while rows != [(2000000,)] and time.monotonic() - dropped < 300:
    asked = time.monotonic()
    rows = attempt(reader, "SELECT sum(count) FROM latest")
    longest = max(longest, time.monotonic() - asked)
    time.sleep(0.1)
verdict(
    longest < 2 and rows == [(2000000,)],
    f"a read waited {longest:.1f} s, and the view showed the drop after {time.monotonic() - dropped:.1f} s",
)
