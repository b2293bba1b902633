"""Freshet sees MySQL run without its binary log, and goes on afterwards as if nothing could have been written meanwhile.

Promise: every saved change is reflected "through any fault of Freshet's or the servers'" (B1, P292). The manual excuses only a write under
  sql_log_bin = 0, which Freshet "can't see". This it does see: the source stops, and names the setting.
Steps: the primary is restarted with skip-log-bin, as for a bulk load or by a wrong configuration file, and takes a row. The source says
  "has log_bin = OFF: start it without skip-log-bin". The operator does just that, and another row is written. In the control, the first
  restart keeps the log.
Expected: a new snapshot, or a stop until RESYNC.
Got: the source is "streaming" again, and lacks the first row for good.
Cause (read): Route.requireSettings gives a stop that nothing remembers. Once the objection is gone the GTIDs prove the history, since
  unlogged commits get none.
"""

import contextlib
import os
import subprocess

from harness import PORT, SCRATCH, Cluster, _cleanups, attempt, until, verdict
from mysqls import Session


class Server:
    def __init__(self, number, *options):
        self.port, folder = PORT + 1040 + number, SCRATCH / f"mysql-{number}"
        self.url = f"mysql://freshet:secret@127.0.0.1:{self.port}/shop?sslmode=verify-ca&sslrootcert={folder}/ca.pem"
        self.command = [os.environ["FRESHET_MYSQLD_8"], "--no-defaults", "--user=root", f"--datadir={folder}", *options]
        subprocess.run([*self.command, "--initialize-insecure"], check=True, capture_output=True)
        self.command += f"--bind-address=127.0.0.1 --port={self.port} --server-id={self.port} --socket=".split()
        self.command += ["--mysqlx=OFF", "--gtid-mode=ON", "--enforce-gtid-consistency=ON"]
        self.start()

    def start(self, *options):
        self.process = subprocess.Popen([*self.command, *options], stderr=subprocess.DEVNULL)
        _cleanups.append(self.process.kill)
        assert until(self.answers, 120), "MySQL did not start"

    def stop(self):
        self.process.terminate()
        self.process.wait()

    def rows(self, *statements):
        return Session(self.port).rows(*statements)

    def answers(self):
        with contextlib.suppress(OSError):
            return self.rows("SELECT 1")


STATE, ROWS = "SELECT state, waiting_for FROM freshet.sources", "SELECT id::text FROM m.t ORDER BY id"
server = Server(0)
server.rows(
    "CREATE DATABASE shop",
    "CREATE TABLE shop.t (id int PRIMARY KEY)",
    "CREATE USER freshet IDENTIFIED BY 'secret'",
    "GRANT REPLICATION SLAVE, REPLICATION CLIENT ON *.* TO freshet",
    "GRANT SELECT ON shop.* TO freshet",
)
db = Cluster("--sources", "").connect(options="-c statement_timeout=10s", prepare_threshold=None)
db.execute(f"CREATE SOURCE m FROM MYSQL (primary '{server.url}')")
assert until(lambda: attempt(db, ROWS) == [], 60), "the first copy differs"


def is_right_after(row, *options):
    server.stop()
    server.start(*options)
    server.rows(f"INSERT INTO shop.t VALUES ({row})")
    assert not options or until(lambda: "log_bin" in str(attempt(db, STATE)), 60), "Freshet did not see the setting"
    server.stop()
    server.start()
    server.rows(f"INSERT INTO shop.t VALUES ({row + 1})")
    return until(
        lambda: attempt(db, ROWS) == server.rows("TABLE shop.t") or (options and "RESYNC" in str(attempt(db, STATE))),
        45,
    )


assert is_right_after(1), f"the control: {attempt(db, ROWS)}"
right = is_right_after(3, "--skip-log-bin")
assert right or isinstance(attempt(db, ROWS), list), "the source did not go on"
verdict(
    right, f"the source is {attempt(db, STATE)} with {attempt(db, ROWS)}, and MySQL has {server.rows('TABLE shop.t')}"
)
