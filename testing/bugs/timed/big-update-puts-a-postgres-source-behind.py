"""An UPDATE of 3 million rows in PostgreSQL puts every view of its source seconds behind.

Promise 5, and docs/reference/postgres-sources.md: Freshet follows "a transaction of any size".
Steps: follow a table of 3 million rows, and another that gets 50 commits a second. Update every row of the first in one statement.
Expected: the other table's view is never over 2 s stale, and the first's shows the commit within 5 s.
Got: 2 to 4 s for both, of which the server takes up to 2 to send the commit.
Control: CONTROL=1 follows with a subscription of PostgreSQL's instead. ROWS and MEMORY_MB set the sizes, and LAUNCHER names another build.
PACED=N updates N rows at a time in one transaction, with keep_pace() after each statement.
"""

import os
import threading
import time

from harness import PORT, Cluster, Postgres, follow, until, verdict

ROWS = int(os.environ.get("ROWS", 3_000_000))
MEMORY_MB = int(os.environ.get("MEMORY_MB", 64_000))
PACED = int(os.environ.get("PACED", 0))
SETTINGS = ["shared_buffers=1GB", "max_wal_size=4GB"]
pg = Postgres(settings=SETTINGS)
up = pg.connect()
up.execute(f"""CREATE TABLE big (id bigint PRIMARY KEY, region int, amount int, at timestamptz, note text);
    INSERT INTO big SELECT i, i % 100, 0, now(), md5(i::text) FROM generate_series(1, {ROWS}) i;
    CREATE TABLE ticks (id int PRIMARY KEY); CREATE PUBLICATION p FOR ALL TABLES""")
up.execute("VACUUM (FREEZE, ANALYZE)")
if os.environ.get("CONTROL"):
    connect = Postgres("other", PORT + 1001, settings=SETTINGS).connect
    db = connect()
    db.execute("""CREATE TABLE big (id bigint PRIMARY KEY, region int, amount int, at timestamptz, note text);
        CREATE TABLE ticks (id int PRIMARY KEY)""")
    db.execute(f"CREATE SUBSCRIPTION s CONNECTION '{pg.url}' PUBLICATION p")
    assert until(lambda: db.execute("SELECT bool_and(srsubstate = 'r') FROM pg_subscription_rel").fetchone()[0], 300)
    own, other = f"SELECT amount * {ROWS} FROM big WHERE id = 1", "SELECT count(*) FROM ticks"
else:
    launcher = os.environ.get("LAUNCHER", "./freshet")
    connect = Cluster("--sources", "", "--workers", "2", memory_mb=MEMORY_MB, launcher=launcher).connect
    db = connect()
    follow(db, "s", pg)
    if PACED:
        db.execute("ALTER SOURCE s INSTALL PACE")
    db.execute("CREATE MATERIALIZED VIEW own AS SELECT region, sum(amount) FROM s.big GROUP BY 1")
    db.execute("CREATE MATERIALIZED VIEW other AS SELECT count(*) FROM s.ticks")
    own, other = "SELECT sum(sum) FROM own", "TABLE other"
db.execute(own)
db.execute(other)
acknowledged, stale = [], [0.0]


def write():
    writer = pg.connect()
    while True:
        writer.execute(f"INSERT INTO ticks VALUES ({len(acknowledged)})")
        acknowledged.append(time.monotonic())
        time.sleep(0.02)


def watch():
    reader = connect()
    while True:
        (shown,) = reader.execute(other).fetchone()
        stale.extend(time.monotonic() - at for at in acknowledged[shown : shown + 1])
        time.sleep(0.02)


threading.excepthook = lambda _: None
threads = [threading.Thread(target=task, daemon=True) for task in (write, watch)]
for thread in threads:
    thread.start()
time.sleep(5)
began = time.monotonic()
if PACED:
    up.execute("BEGIN")
    for first in range(0, ROWS, PACED):
        up.execute(f"UPDATE big SET amount = amount + 1 WHERE id > {first} AND id <= {first + PACED}")
        up.execute("SELECT freshet_pace.keep_pace()")
    up.execute("COMMIT")
else:
    up.execute("UPDATE big SET amount = amount + 1")
committed, meanwhile = time.monotonic(), max(stale)
end = up.execute("SELECT pg_current_wal_lsn()").fetchone()[0]
while not up.execute("SELECT max(sent_lsn) >= %s FROM pg_stat_replication", [end]).fetchone()[0]:
    time.sleep(0.02)
sent = time.monotonic() - committed
while (total := db.execute(own).fetchone()[0]) == 0:
    time.sleep(0.02)
late = time.monotonic() - committed
time.sleep(5)
assert all(thread.is_alive() for thread in threads)
verdict(
    total == ROWS and max(stale) <= 2 and late <= 5,
    f"the UPDATE took {committed - began:.1f} s, was sent {sent:.1f} s later and showed after {late:.1f} s;"
    f" the other view was {meanwhile:.1f} s stale before the commit, and {max(stale):.1f} s at worst",
)
