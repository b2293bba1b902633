"""A crash of MySQL takes rows that its binary log keeps. Freshet shows them for good, and says "streaming".

Promise: "CREATE SOURCE names every setting and right that is missing" (P297). A view equals a recomputation of its source, "through any fault
  of Freshet's or the servers'" (P292), and a source whose commits were erased stops (P295).
Steps: the server has innodb_flush_log_at_trx_commit = 0, which CREATE SOURCE accepts. A row is inserted, and mysqld is killed and started
  again, three times. In the control the setting is 1.
Expected: the server's rows, a refusal of the setting, or a stop.
Got: rows that the server lacks. InnoDB had not written them, but the log had, so gtid_executed still has their transactions.
Cause (read): Route.prove takes the binary log for proof of the tables, and Settings doesn't ask whether InnoDB is as durable as that.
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
    rows(f"SET PERSIST innodb_flush_log_at_trx_commit = {flush}")
    db.execute("DROP SOURCE IF EXISTS m")
    created = attempt(db, f"CREATE SOURCE m FROM MYSQL (primary '{URL}')")
    if created:
        return flush != 1 and "innodb_flush_log_at_trx_commit" in created
    for row in ids:
        assert until(lambda: not isinstance(attempt(db, ROWS), str) or is_stopped(), 60), "the source did not go on"
        rows(f"INSERT INTO shop.t VALUES ({row})")
        server.kill()
        server.wait()
        server = start()
    return until(lambda: attempt(db, ROWS) == rows("TABLE shop.t") or (flush != 1 and is_stopped()), 30)


def is_stopped():
    return attempt(db, "SELECT state FROM freshet.sources") == [("stopped",)]


subprocess.run([*MYSQLD, "--initialize-insecure"], check=True, capture_output=True)
server = start()
rows(
    "CREATE DATABASE shop",
    "CREATE TABLE shop.t (id int PRIMARY KEY)",
    "CREATE USER freshet IDENTIFIED BY 'secret'",
    "GRANT REPLICATION SLAVE, REPLICATION CLIENT ON *.* TO freshet",
    "GRANT SELECT ON shop.* TO freshet",
)
db = Cluster("--sources", "").connect(options="-c statement_timeout=10s", prepare_threshold=None)
assert holds_after_crashes(1, (1, 2, 3)), f"the control: {attempt(db, ROWS)}"
right = holds_after_crashes(0, (4, 5, 6))
state = attempt(db, "SELECT state FROM freshet.sources")
verdict(right, f"Freshet is {state} with {attempt(db, ROWS)}, and MySQL has {rows('TABLE shop.t')}")
