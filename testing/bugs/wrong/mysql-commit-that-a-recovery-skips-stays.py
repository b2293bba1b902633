"""After the usual recovery from a mistaken DELETE, which promotes a delayed replica that skipped it, Freshet goes on without the rows.

Promise: "A promotion or a restore has erased a commit that Freshet had taken: Stops, and says so" (P295).
Steps: a replica is held back. On the primary, delete all rows by mistake, and insert one more. On the replica, skip the DELETE as MySQL's
  manual says, with an empty transaction under its GTID. Let it catch up, promote it, and give its address to the source.
  The control is the same promotion with nothing skipped, after which the source goes on and is right.
Expected: the source stops until RESYNC, or has the new primary's rows.
Got: it says "streaming", and fresh reads lack the recovered rows for good.
Cause (read): Route.prove takes a server for the same history if it has every GTID, and the same commit time for the last one. The empty
  transaction has another commit time, and is in the new primary's log, but only Place.last is ever compared.
"""

import os
import subprocess

from harness import PORT, SCRATCH, Cluster, _cleanups, attempt, until, verdict
from mysqls import Session


class Server:
    """One of several. The first has Freshet's user, and the others replicate it."""

    def __init__(self, number, *options, source=None, version=8):
        self.port, self.dir = PORT + 1040 + number, SCRATCH / f"mysql-{number}"
        self.url = f"mysql://freshet:secret@127.0.0.1:{self.port}/shop?sslmode=verify-ca&sslrootcert={self.dir}/ca.pem"
        self.command = [
            os.environ[f"FRESHET_MYSQLD_{version}"],
            "--no-defaults",
            "--user=root",
            f"--datadir={self.dir}",
        ]
        subprocess.run([*self.command, "--initialize-insecure"], check=True, capture_output=True)
        self.command += f"--bind-address=127.0.0.1 --port={self.port} --server-id={self.port} --socket=".split()
        self.command += ["--mysqlx=OFF", "--gtid-mode=ON", "--enforce-gtid-consistency=ON", *options]
        self.start()
        if source:
            self.rows(
                "SET PERSIST read_only = ON",
                f"CHANGE REPLICATION SOURCE TO SOURCE_HOST = '127.0.0.1', SOURCE_PORT = {source.port}, SOURCE_USER = 'root',"
                " SOURCE_AUTO_POSITION = 1",
                "START REPLICA",
            )
        else:
            self.rows(
                "CREATE DATABASE shop",
                "CREATE USER freshet IDENTIFIED BY 'secret'",
                "GRANT REPLICATION SLAVE, REPLICATION CLIENT ON *.* TO freshet",
                "GRANT SELECT ON shop.* TO freshet",
            )

    def start(self):
        self.process = subprocess.Popen(self.command, stderr=subprocess.DEVNULL)
        _cleanups.append(self.process.kill)
        assert until(lambda: self.try_rows("SELECT 1"), 120), "MySQL did not start"

    def kill(self):
        self.process.kill()
        self.process.wait()

    def rows(self, *statements):
        return Session(self.port).rows(*statements)

    def try_rows(self, *statements):
        try:
            return self.rows(*statements)
        except OSError:
            return None

    def catch_up(self, other):
        ((executed,),) = other.rows("SELECT @@global.gtid_executed")
        assert self.rows(f"SELECT WAIT_FOR_EXECUTED_GTID_SET('{executed}', 60)") == [("0",)], "it did not catch up"


ROWS, STATE = "SELECT id::text FROM m.t ORDER BY 1", "SELECT state FROM freshet.sources"
first = Server(0)
second = Server(1, source=first)
first.rows("CREATE TABLE shop.t (id int PRIMARY KEY)", "INSERT INTO shop.t VALUES (1), (2)")
second.catch_up(first)
db = Cluster("--sources", "").connect(options="-c statement_timeout=10s", prepare_threshold=None)
db.execute(f"CREATE SOURCE m FROM MYSQL (primary '{first.url}')")


def recover(old, new, row, skip):
    assert until(lambda: attempt(db, ROWS) == old.rows("TABLE shop.t"), 60)
    new.rows("STOP REPLICA")
    ((before,),) = old.rows("SELECT @@global.gtid_executed")
    ((mistake,),) = old.rows("DELETE FROM shop.t", f"SELECT GTID_SUBTRACT(@@global.gtid_executed, '{before}')")
    old.rows(f"INSERT INTO shop.t VALUES ({row})")
    assert until(lambda: attempt(db, ROWS) == [(str(row),)], 60)
    if skip:
        new.rows(f"SET gtid_next = '{mistake}'", "BEGIN", "COMMIT")
    new.rows("START REPLICA")
    old.rows("SET PERSIST read_only = ON")
    new.catch_up(old)
    new.rows(
        "STOP REPLICA", "RESET REPLICA ALL", "SET PERSIST read_only = OFF", f"INSERT INTO shop.t VALUES ({row + 1})"
    )
    attempt(db, f"ALTER SOURCE m SET (primary '{new.url}')")
    return until(
        lambda: attempt(db, ROWS) == new.rows("TABLE shop.t") or (skip and attempt(db, STATE) == [("stopped",)]), 30
    )


assert recover(first, second, 3, skip=False), f"the control: {attempt(db, ROWS)}"
first.rows(
    f"CHANGE REPLICATION SOURCE TO SOURCE_HOST = '127.0.0.1', SOURCE_PORT = {second.port}, SOURCE_USER = 'root', SOURCE_AUTO_POSITION = 1",
    "START REPLICA",
)
first.catch_up(second)
right = recover(second, first, 5, skip=True)
verdict(
    right, f"the source is {attempt(db, STATE)} with {attempt(db, ROWS)}, and MySQL has {first.rows('TABLE shop.t')}"
)
