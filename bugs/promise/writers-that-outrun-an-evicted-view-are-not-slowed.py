"""Writers that outrun a view are slowed until it is level, also if it has been moved out of its group for being slow.

Promise: P93. docs/limits.md: "Each gateway then spaces commits to that view's sources".
Steps: a quick view and a costly one read a table. Two writers insert three times as many rows as the costly one was seen to get through.
Expected: it falls behind, the writers are slowed, and within three minutes it is less than 2 s behind again.
Got: it is moved out, and says that its workers can't keep up, but no writer is slowed. It falls further behind for good.
"""

import threading
import time

from harness import Cluster, until, verdict

cluster = Cluster("--sources", "a", "--workers", "2", memory_mb=4000)
db = cluster.connect()
db.execute("CREATE TABLE a.t (id bigint PRIMARY KEY)")
db.execute("CREATE MATERIALIZED VIEW quick AS SELECT count(*) FROM a.t")
db.execute(
    "CREATE MATERIALIZED VIEW slow AS"
    " SELECT sum(power(id::numeric, 0.37) + power(id::numeric, 0.41) + ln(id::numeric)) FROM a.t"
)
time.sleep(4)


def insert(connection, first, count):
    connection.execute(f"INSERT INTO a.t SELECT generate_series({first}::bigint, {first + count - 1})")


def seconds_a_row(first):
    began = time.monotonic()
    insert(db, first, 1000)
    db.execute(f"SET freshet.min_frontier = '{db.info.parameter_status('freshet.last_commit')}'")
    db.execute("SELECT * FROM slow")
    return (time.monotonic() - began) / 1000


def write(gateway):
    writer = cluster.connect(gateway)
    for first in range(gateway * 10**9, (gateway + 1) * 10**9, 100):
        began = time.monotonic()
        insert(writer, first, 100)
        time.sleep(max(0, began + 100 * cost / 1.5 - time.monotonic()))


def state():
    return db.execute("SELECT lag_ms, waiting_for FROM freshet.views WHERE name = 'slow'").fetchone()


cost = min(seconds_a_row(10**8 + 1000 * n) for n in range(3))
for gateway in (1, 2):
    threading.Thread(target=write, args=(gateway,), daemon=True).start()
assert until(lambda: "keep up" in (state()[1] or ""), 90), "the writers did not outrun the view"
level = until(lambda: state()[0] < 2000, 180)
verdict(level, f"lag and reason are {state()}; {cluster.logs_with('Slowing down commits')} slowed the writers")
