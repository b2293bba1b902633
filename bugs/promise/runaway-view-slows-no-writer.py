"""A view that was moved out of its group slows no writer if it gets through less than a twentieth of the writes.

Promise: P93, "Writers that outrun a view are slowed until it is level".
Steps: a very costly view shares a group with a cheap one, and a writer outruns it by far for 40 s.
Expected: the writer is slowed, or the view keeps up. Got: neither.
Cause: Pace leaves such a view behind, since P84 has it harm no neighbour.
"""

import time

from harness import Cluster, until, verdict

cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=4000)
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY)")
db.execute("""CREATE MATERIALIZED VIEW quick AS SELECT count(*) FROM a.t;
    CREATE MATERIALIZED VIEW slow AS SELECT max(md5(repeat(id::text, 1000000))) FROM a.t""")
assert until(lambda: db.execute("SELECT bool_and(settled) FROM freshet.views").fetchone()[0], 60)
for first in range(0, 400_000, 1000):
    db.execute(f"INSERT INTO a.t SELECT generate_series({first}, {first + 999})")
    time.sleep(0.1)
lag, reason = db.execute("SELECT lag_ms, waiting_for FROM freshet.views WHERE name = 'slow'").fetchone()
verdict(lag < 5000 or cluster.logs_with("Slowing down commits"), f"the view is {lag} ms behind: {reason}")
