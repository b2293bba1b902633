"""A MySQL primary stops syncing while Freshet is down, and crashes. Freshet then shows rows that the crash took.

Promise: a view equals a recomputation of its source, "through any fault of Freshet's or the servers'" (P292).
Steps: while the cluster is down, SET GLOBAL innodb_flush_log_at_trx_commit = 0, insert a row and kill mysqld, which starts again with
  its default. That is repeated until a row is lost. The control leaves the setting alone.
Expected: the server's rows, or a stop.
Got: a row that the server lacks.
Cause: the server has the setting 1 whenever Freshet sees it, and its log is that of a crash which lost nothing.
"""

import os
import subprocess

from harness import PORT, SCRATCH, Cluster, _cleanups, attempt, until, verdict
from mysqls import Session

MYSQL_PORT, FOLDER = PORT + 1040, SCRATCH / "mysql"
MYSQLD = [os.environ["FRESHET_MYSQLD_8"], "--no-defaults", "--user=root", f"--datadir={FOLDER}"]
URL = f"mysql://freshet:secret@127.0.0.1:{MYSQL_PORT}/shop?sslmode=verify-ca&sslrootcert={FOLDER}/ca.pem"
ROWS = "SELECT id::text FROM m.t ORDER BY id"


def rows(*statements):
    try:
        return Session(MYSQL_PORT).rows(*statements)
    except ConnectionError:
        return None


def start():
    options = f"--bind-address=127.0.0.1 --port={MYSQL_PORT} --socket= --mysqlx=OFF --gtid-mode=ON --enforce-gtid-consistency=ON"
    process = subprocess.Popen([*MYSQLD, *options.split()], stderr=subprocess.DEVNULL)
    _cleanups.append(process.kill)
    assert until(lambda: rows("SELECT 1"), 120), "MySQL did not start"
    return process


def holds_after_crashes(flush, ids):
    global server
    cluster.down()
    for row in ids:
        rows(f"SET GLOBAL innodb_flush_log_at_trx_commit = {flush}", f"INSERT INTO shop.t VALUES ({row})")
        server.kill()
        server.wait()
        server = start()
        if not rows(f"SELECT 1 FROM shop.t WHERE id = {row}"):
            break
    else:
        assert flush == 1, "no crash lost a row"
    cluster.up()
    db = cluster.connect(options="-c statement_timeout=10s", prepare_threshold=None)
    stopped = [("stopped",)]
    return until(
        lambda: (
            attempt(db, ROWS) == rows("TABLE shop.t") or attempt(db, "SELECT state FROM freshet.sources") == stopped
        ),
        25,
    )


subprocess.run([*MYSQLD, "--initialize-insecure"], check=True, capture_output=True)
server = start()
rows(
    "CREATE DATABASE shop",
    "CREATE TABLE shop.t (id int PRIMARY KEY)",
    "CREATE USER freshet IDENTIFIED BY 'secret'",
    "GRANT REPLICATION SLAVE, REPLICATION CLIENT ON *.* TO freshet",
    "GRANT SELECT ON shop.* TO freshet",
)
cluster = Cluster("--sources", "")
first = cluster.connect()
first.execute(f"CREATE SOURCE m FROM MYSQL (primary '{URL}')")
assert until(lambda: attempt(first, ROWS) == [], 60)
assert holds_after_crashes(1, [1]), "the control differs"
verdict(holds_after_crashes(0, range(2, 20)), f"MySQL has {rows('TABLE shop.t')}")
