"""A MySQL restore goes unnoticed, if the commits that it erased were of a second series of GTIDs, and none has come since the snapshot.

Promise: "a restore stops the source until RESYNC" (P295).
Steps: the server's folder is copied. A row is committed under a tagged GTID, and the source is made. While Freshet is down, the copy is put
    back, and another row is committed under that tag. The control is the same without the tag.
Expected: the source stops, as the control's does, or has the server's rows.
Got: it says "streaming", and has the erased row and not the new one, for good.
Cause (read, and the control agrees): Route.present takes the highest GTID of the primary's untagged series for the last transaction. That is
    older than the copy, so Route.hasSameLast finds it again.
"""

import shutil

from harness import SCRATCH, Cluster, attempt, until, verdict
from mysqls import Server


def stop_mysql():
    mysql.process.terminate()
    mysql.process.wait()


def after_a_restore(name, gtids):
    """Gives whether the source stops or has the server's rows, and what it has."""
    mysql.rows(f"CREATE TABLE shop.{name} (id int PRIMARY KEY)", f"INSERT INTO shop.{name} VALUES (1)")
    stop_mysql()
    shutil.copytree(mysql.dir, SCRATCH / name)
    mysql.start()
    mysql.rows(f"SET gtid_next = '{gtids}'", f"INSERT INTO shop.{name} VALUES (2)")
    db, query = cluster.connect(), f"SELECT id::text FROM {name}.{name} ORDER BY 1"
    db.execute(f"CREATE SOURCE {name} FROM MYSQL (primary '{mysql.url}')")
    assert until(lambda: attempt(db, query) == [("1",), ("2",)], 60)
    cluster.down()
    stop_mysql()
    shutil.rmtree(mysql.dir)
    shutil.move(SCRATCH / name, mysql.dir)
    mysql.start()
    mysql.rows(f"SET gtid_next = '{gtids}'", f"INSERT INTO shop.{name} VALUES (3)")
    cluster.up()
    db, state = (
        cluster.connect(options="-c statement_timeout=5s"),
        f"SELECT state, waiting_for FROM freshet.sources WHERE name = '{name}'",
    )
    holds = until(lambda: "RESYNC" in str(attempt(db, state)) or attempt(db, query) == [("1",), ("3",)], 25)
    return holds, attempt(db, state), attempt(db, query)


mysql, cluster = Server(0, "--innodb-buffer-pool-size=32M"), Cluster("--sources", "", "--workers", "1", memory_mb=3000)
assert after_a_restore("plain", "AUTOMATIC")[0], "the control's restore went unnoticed"
holds, state, rows = after_a_restore("tagged", "AUTOMATIC:jobs")
verdict(holds, f"the server has the rows 1 and 3; the source is {state} with {rows}")
