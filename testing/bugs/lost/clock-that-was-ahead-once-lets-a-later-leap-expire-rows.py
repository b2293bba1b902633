"""If the clock was ahead when the first rule of expiry was made, expiry follows later leaps for good, and deletes rows early.

Promise: a row goes "never earlier" (P320). reference/time.md: when "most clocks are set back", expiry "goes back with them", and when
  "any clocks leap forward, even all of them, it ignores the leap".
Steps: a cluster starts under a clock that is a year ahead, and an empty table gets a rule of 30 days. The clock is put right, and the table
  gets 100 new rows. Later the clock is a year ahead for 45 s, as when the machine next boots. In the control it starts under a right clock.
Expected: the table keeps its rows, as in the control. Got: it is empty. Nothing had shown that the cluster was exposed.
Cause (read): while a table expires, `ExpiryTime.read` never lowers the `ExpiryClock`. It only takes the earlier of that and the cluster's time.
  So the measured clock stays a year ahead, in the log's marks too, and `behindMicros` is 0.
"""

import time

from clocks import going_by
from harness import SCRATCH, Cluster, attempt, until, verdict

clock = SCRATCH / "clock"


class Faked(Cluster):
    def up(self, *options):
        self.env.update(going_by(clock))
        super().up(*options)


def rows_left(name, first):
    clock.write_text(first)
    cluster = Faked("--sources", "a", "--workers", "1", name=name, memory_mb=3000)
    db = cluster.connect()
    db.execute("CREATE TABLE a.t (id int PRIMARY KEY, at timestamptz) WITH (expire_by = at, expire_after = '30 days')")
    time.sleep(3)
    clock.write_text("+0")
    time.sleep(15)
    db.execute("INSERT INTO a.t SELECT g, to_timestamp(%s) FROM generate_series(1, 100) g", [time.time()])
    db.execute("INSERT INTO a.t VALUES (0, to_timestamp(%s) - interval '31 days')", [time.time()])
    assert until(lambda: attempt(db, "SELECT count(*) FROM a.t") == [(100,)], 60), "expiry is not right"
    clock.write_text("+365d")
    time.sleep(45)
    left = db.execute("SELECT count(*) FROM a.t").fetchone()[0]
    cluster.down()
    return left


assert rows_left("control", "+0") == 100, "the control lost rows"
left = rows_left("ahead", "+365d")
verdict(left == 100, f"{left} of 100 rows are left, which were due in 30 days")
