"""A view that was moved out of its group slows no writer if it gets through less than a twentieth of the writes.

Promise: P93, "Writers that outrun a view are slowed until it is level".
Steps: a very costly view shares a group with a cheap one, and a writer outruns it by far for 40 s.
Expected: the writer is slowed, or the view keeps up. Got: neither.
Cause: Overrun takes its first long step for one big transaction. Later Pace leaves it behind, since P84 has it harm no neighbour.
"""

import time

from harness import Cluster, until, verdict

cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=4000)
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY)")
db.execute("""CREATE MATERIALIZED VIEW quick AS SELECT count(*) FROM a.t;
    CREATE MATERIALIZED VIEW slow AS SELECT max(power(id::numeric(400, 300) + 2, 0.37)) FROM a.t""")
assert until(lambda: db.execute("SELECT bool_and(settled) FROM freshet.views").fetchone()[0], 60)
# A fill slows no writer, so the view is first made to move.
db.execute("INSERT INTO a.t SELECT generate_series(1000000, 1002000)")
assert until(lambda: "moved out" in str(db.execute("SELECT waiting_for FROM freshet.views").fetchall()), 60)
assert until(lambda: db.execute("SELECT bool_and(settled AND lag_ms < 1000) FROM freshet.views").fetchone()[0], 180)
for first in range(0, 400_000, 1000):
    db.execute(f"INSERT INTO a.t SELECT generate_series({first}, {first + 999})")
    time.sleep(0.1)
lag, reason = db.execute("SELECT lag_ms, waiting_for FROM freshet.views WHERE name = 'slow'").fetchone()
verdict(lag < 5000 or cluster.logs_with("Slowing down commits"), f"the view is {lag} ms behind: {reason}")
