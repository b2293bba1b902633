"""A MySQL primary stops syncing and crashes within two seconds of the last commit that Freshet took. Freshet shows a row that the crash took.

Promise: a view equals a recomputation of its source, "through any fault of Freshet's or the servers'" (P292).
Steps: Freshet runs throughout. It takes a commit. Then SET GLOBAL innodb_flush_log_at_trx_commit = 0, an insert, and mysqld is killed. It starts
  again with its default. That is repeated until a row is lost. In the control, the commit that was taken is 3 s old.
Expected: the server's rows, as in the control.
Got: a row that the server lacks, for good.
Cause (read): `Lineage.JUST_BEFORE` takes a stream that came within 2 s of a crash to have seen the setting. It has seen it only as of its last batch.
"""

import time

from harness import Cluster, attempt, until, verdict
from mysqls import Server

mysql = Server(0)
mysql.rows("CREATE TABLE shop.t (id int PRIMARY KEY)")
db = Cluster("--sources", "", "--workers", "1", memory_mb=3000).connect(
    options="-c statement_timeout=10s", prepare_threshold=None
)
db.execute(f"CREATE SOURCE m FROM MYSQL (primary '{mysql.url}')")


def rows():
    return attempt(db, "SELECT id::text FROM m.t ORDER BY t.id")


def is_level():
    return until(lambda: rows() == mysql.rows("TABLE shop.t"), 25)


def holds_after_a_loss(pause, ids):
    for row in ids:
        mysql.rows(f"INSERT INTO shop.t VALUES ({row})")
        assert is_level(), rows()
        time.sleep(pause)
        mysql.rows("SET GLOBAL innodb_flush_log_at_trx_commit = 0", f"INSERT INTO shop.t VALUES ({-row})")
        mysql.kill()
        mysql.start()
        if not is_level():
            assert isinstance(rows(), list), rows()
            return False
        if not mysql.rows(f"SELECT 1 FROM shop.t WHERE id = {-row}"):
            return True
    raise AssertionError("no crash lost a row")


assert holds_after_a_loss(3, range(1, 20)), "the control differs"
verdict(holds_after_a_loss(0, range(21, 40)), f"MySQL has {mysql.rows('TABLE shop.t')}, and Freshet {rows()}")
