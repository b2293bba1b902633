"""Freshet follows a table with a cascading key on a MySQL 9.6 that replicates from 8.4, and keeps the rows that the cascades delete.

Promise: "Each logged transaction ... appears whole" (P292). A table whose cascades aren't logged is "left out, and left_out says why".
Steps: a server of 9.6 replicates from one of 8.4, and has read_only off, as during an upgrade, or to get round "takes MySQL 9.6".
  Name it as the primary. Delete a parent row on it, which is the control, and then another on the server of 8.4.
Expected: MySQL's rows, or that the table is left out, or that the source is refused or stops.
Got: the second parent's child stays for good, with no parent. The source says "streaming", and nothing is left out.
Cause (read): Settings.logsCascades asks only for the server's own innodb_native_foreign_keys. Its applier lets InnoDB cascade the rows
  of an older server's transactions, which logs nothing. Each GTID event has its original server's version, which Binlog.stampOf drops.
"""

import os
import subprocess
import time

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


old = Server(0)
new = Server(1, source=old, version=9)
old.rows(
    "USE shop",
    "CREATE TABLE orders (id int PRIMARY KEY)",
    "CREATE TABLE items (id int PRIMARY KEY, FOREIGN KEY (id) REFERENCES orders (id) ON DELETE CASCADE)",
    "INSERT INTO orders VALUES (1), (2), (3)",
    "INSERT INTO items VALUES (1), (2), (3)",
)
new.catch_up(old)
new.rows("SET PERSIST read_only = OFF")
db = Cluster("--sources", "").connect(options="-c statement_timeout=30s", prepare_threshold=None)
ITEMS = "SELECT id FROM m.items ORDER BY id"
if refusal := attempt(db, f"CREATE SOURCE m FROM MYSQL (primary '{new.url}')"):
    verdict(refusal.startswith("55000"), refusal)
assert until(lambda: attempt(db, "SELECT count(*) FROM m.orders") == [(3,)], 60)
if str(attempt(db, ITEMS)).startswith("42P01"):
    verdict(True, "the table is left out")

new.rows("DELETE FROM shop.orders WHERE id = 1")
assert until(lambda: attempt(db, ITEMS) == [(2,), (3,)], 30), f"the control: {attempt(db, ITEMS)}"

old.rows("DELETE FROM shop.orders WHERE id = 2")
new.catch_up(old)
time.sleep(3)
right = until(lambda: attempt(db, ITEMS) != [(2,), (3,)], 15)
verdict(right, f"items are {attempt(db, ITEMS)}, and MySQL has {new.rows('TABLE shop.items')}")
