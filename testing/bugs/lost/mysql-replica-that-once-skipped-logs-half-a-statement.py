"""A replica that once skipped a transaction is read again, and what it leaves out of later ones is lost. No server is promoted.

Promise: "Each logged transaction of a MySQL source appears whole and exactly once" (P292). If a replica "skips or filters a transaction",
  Freshet "moves to another, or to the primary, and loses nothing".
Steps: an order is put on hold, and the replica skips that transaction, as MySQL's manual says to. Then the source is made. One statement
  releases the order and changes another. Now both servers have the same rows. In the control the replica skips nothing.
Expected: those rows.
Got: the order is still on hold, for good, beside the other half of that statement. The source says "streaming".
Cause (read): a replica doesn't log an update that leaves its row as it was, so its log has part of the transaction. Chunks now copies from
  the primary, and Route reads the replica's log on top of that. The ledger begins at the snapshot, and has only GTIDs and times.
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


primary = Server(0)
replica = Server(1, source=primary)
db = Cluster("--sources", "").connect(options="-c statement_timeout=20s", prepare_threshold=None)
STATE = "SELECT state, decoding_server FROM freshet.sources"


def run(table, skips):
    """Gives the rows of Freshet, and those of both servers."""
    rows = f"SELECT id::text, status::text FROM m.{table} t ORDER BY t.id"
    primary.rows(
        f"CREATE TABLE shop.{table} (id int PRIMARY KEY, status varchar(9))",
        f"INSERT INTO shop.{table} VALUES (1, 'open'), (2, 'new')",
    )
    replica.catch_up(primary)
    replica.rows("STOP REPLICA")
    ((executed,),) = primary.rows(
        f"UPDATE shop.{table} SET status = 'held' WHERE id = 1", "SELECT @@global.gtid_executed"
    )
    if skips:
        replica.rows(f"SET gtid_next = '{executed.replace(':1-', ':')}'", "BEGIN", "COMMIT")
    replica.rows("START REPLICA")
    primary.rows(f"INSERT INTO shop.{table} VALUES (3, 'new')")
    replica.catch_up(primary)
    db.execute("DROP SOURCE IF EXISTS m")
    db.execute(f"CREATE SOURCE m FROM MYSQL (primary '{primary.url}', replicas '{replica.url}')")
    assert until(lambda: isinstance(attempt(db, rows), list), 60), "it was not copied"
    until(lambda: attempt(db, STATE) == [("streaming", f"127.0.0.1:{replica.port}")], 20)
    time.sleep(5)
    primary.rows(f"UPDATE shop.{table} SET status = 'open'")
    replica.catch_up(primary)
    right = primary.rows(f"TABLE shop.{table}")
    assert right == replica.rows(f"TABLE shop.{table}"), "the servers differ"
    until(lambda: attempt(db, rows) == right, 15)
    return attempt(db, rows), right


got, right = run("control", False)
assert got == right, f"the control: {got}"
got, right = run("orders", True)
verdict(got == right, f"Freshet has {got} and both servers {right}: {attempt(db, STATE)}")
