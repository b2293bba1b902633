"""Two listed MySQL servers have commits of their own, and Freshet doesn't wait. It follows the old primary, and calls its views fresh.

Promise: "Several listed servers take writes: Follows the one that has commits of its own which the others lack ... If two have such
  commits, it waits." Fencing is asked for only if the promoted server is one "that Freshet doesn't list or can't reach".
  A SELECT from the source's tables "takes a fresh moment" (P293, P295).
Steps: Freshet reads a listed replica. The primary commits a row that the replica doesn't get, and is killed. The replica is promoted, and
  Freshet follows it. The old primary starts again, with read_only off as before, since that is MySQL's default. Then the application
  commits on the new primary. In the control, the old primary has no such row.
Expected: the source follows the new primary, or waits or stops and says why.
Got: it went back to the old primary, showed the row that the failover had lost, and stayed there, "streaming". Fresh reads lacked every
  commit of the new primary's.
Cause (read): Survey.primary first keeps the servers that have all that was taken, and only among those looks for two that are ahead. While the
  new primary has no commit of its own, the old one is ahead, and its lost commit is taken. From then on the new one is never a candidate.
"""

import time

from harness import Cluster, attempt, until, verdict
from mysqls import Server

STATE, ROWS = "SELECT state, decoding_server FROM freshet.sources", "SELECT id::text FROM m.t ORDER BY 1"
first = Server(0)
second = Server(1, source=first)
first.rows("CREATE TABLE shop.t (id int PRIMARY KEY)", "INSERT INTO shop.t VALUES (1)")
second.catch_up(first)
db = Cluster("--sources", "").connect(options="-c statement_timeout=10s", prepare_threshold=None)
db.execute(f"CREATE SOURCE m FROM MYSQL (primary '{first.url}', replicas '{second.url}')")


def fail_over(old, new, row, loses):
    """Gives whether fresh reads then have the new primary's rows, or are refused."""
    reading_old = [("streaming", f"127.0.0.1:{old.port}")]
    assert until(lambda: attempt(db, STATE) == reading_old and attempt(db, ROWS) == old.rows("TABLE shop.t"), 60)
    new.rows("STOP REPLICA", "RESET REPLICA ALL")
    if loses:
        old.rows("INSERT INTO shop.t VALUES (9)")
    old.kill()
    new.rows("SET PERSIST read_only = OFF")
    time.sleep(3)
    assert until(lambda: attempt(db, ROWS) == new.rows("TABLE shop.t"), 60), "the promotion was not followed"
    old.start()
    time.sleep(5)
    new.rows(f"INSERT INTO shop.t VALUES ({row})")
    return until(lambda: (got := attempt(db, ROWS)) == new.rows("TABLE shop.t") or (loses and isinstance(got, str)), 25)


assert fail_over(first, second, 2, loses=False), f"the control: {attempt(db, ROWS)}"
first.rows(
    "SET PERSIST read_only = ON",
    f"CHANGE REPLICATION SOURCE TO SOURCE_HOST = '127.0.0.1', SOURCE_PORT = {second.port}, SOURCE_USER = 'root', SOURCE_AUTO_POSITION = 1",
    "START REPLICA",
)
first.catch_up(second)
second.rows("INSERT INTO shop.t VALUES (3)")
right = fail_over(second, first, 4, loses=True)
verdict(
    right,
    f"the source is {attempt(db, STATE)} with {attempt(db, ROWS)}; the primary, on {first.port}, has {first.rows('TABLE shop.t')}",
)
