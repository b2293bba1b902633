"""After a move between two MySQL servers with different lower_case_table_names, every commit to a table with a capital is dropped.

Promise: "The replica that it reads is lost: moves to another, or to the primary", and each logged transaction appears exactly once (P292).
  CREATE SOURCE "checks every server", and names every setting that stands in the way (P297).
Steps: the primary has lower_case_table_names = 0, and its replica 1, as in a move to a host whose default that is. Freshet copies `Trucks`
  from the replica, where it is `trucks`. The replica is stopped, so Freshet moves to the primary, which then gets a row. The control is a
  table whose name has no capital.
Expected: the row, or a refusal of the two servers.
Got: the source says "streaming", and the table lacks that row and all later ones, also in fresh reads.
Cause (read): Decoder.onTableMap passes over a table of the database whose name it has no copy for, and nothing compares the servers'
  lower_case_table_names.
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


primary, replica = Server(0), Server(1, "--lower-case-table-names=1")
primary.rows(
    "CREATE DATABASE shop",
    "CREATE TABLE shop.Trucks (id int PRIMARY KEY)",
    "CREATE TABLE shop.control (id int PRIMARY KEY)",
    "CREATE USER freshet IDENTIFIED BY 'secret'",
    "GRANT REPLICATION SLAVE, REPLICATION CLIENT ON *.* TO freshet",
    "GRANT SELECT ON shop.* TO freshet",
)
replica.rows(
    "SET GLOBAL read_only = ON",
    f"CHANGE REPLICATION SOURCE TO SOURCE_HOST = '127.0.0.1', SOURCE_PORT = {primary.port}, SOURCE_USER = 'root', SOURCE_AUTO_POSITION = 1",
    "START REPLICA",
)
((executed,),) = primary.rows("SELECT @@global.gtid_executed")
assert replica.rows(f"SELECT WAIT_FOR_EXECUTED_GTID_SET('{executed}', 60)") == [("0",)], "it did not catch up"
db = Cluster("--sources", "").connect(options="-c statement_timeout=10s", prepare_threshold=None)
if refusal := attempt(db, f"CREATE SOURCE m FROM MYSQL (primary '{primary.url}', replicas '{replica.url}')"):
    assert "lower_case_table_names" in refusal, refusal
    verdict(True, refusal)


def trucks():
    """Under whichever spelling Freshet has."""
    return next(
        (
            rows
            for name in ("trucks", '"Trucks"')
            if isinstance(rows := attempt(db, f"SELECT id FROM m.{name} ORDER BY 1"), list)
        ),
        None,
    )


def insert(row):
    primary.rows(f"INSERT INTO shop.Trucks VALUES ({row})", f"INSERT INTO shop.control VALUES ({row})")
    assert until(lambda: attempt(db, "SELECT max(id) FROM m.control") == [(row,)], 60), "the control lacks its row"


insert(1)
assert until(lambda: trucks() == [(1,)], 30), "the first row is missing"
replica.stop()
insert(2)
right = until(lambda: trucks() == [(1,), (2,)], 20)
verdict(
    right,
    f"MySQL has trucks 1 and 2, and Freshet has {trucks()} while it is {attempt(db, 'SELECT state FROM freshet.sources')}",
)
