"""DROP TRIGGER IF EXISTS of a trigger that isn't there makes Freshet give up a sound replica, and makes its promotion cost a new snapshot.

Promise: "A promotion that lost no commit which Freshet had taken costs no copy" (P295). A source "reads a listed replica if one will do" (N32).
Steps: Freshet reads a replica that has no filter. A migration runs DROP TRIGGER IF EXISTS, as most do before CREATE TRIGGER. Then the
  replica is promoted in good order. In the control the statement is DROP VIEW IF EXISTS.
Expected: the replica is still read, and the promotion costs no copy.
Got: Freshet read the primary from then on, and at the promotion copied every table, "because the primary may have filtered what it replicated".
Cause (read): a replica ignores that statement, and logs an empty transaction under its GTID. Route.admit and the ledger's count of empty
  transactions take that for a filter's work, so Auditor avoids the replica for good, and Lineage.ofPrimary gives EMPTIED.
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


primary = Server(0)
replica = Server(1, source=primary)
primary.rows("CREATE TABLE shop.t (id int PRIMARY KEY)")
replica.catch_up(primary)
cluster = Cluster("--sources", "")
db = cluster.connect(options="-c statement_timeout=60s", prepare_threshold=None)
db.execute(f"CREATE SOURCE m FROM MYSQL (primary '{primary.url}', replicas '{replica.url}')")


def reads(server):
    return attempt(db, "SELECT decoding_server FROM freshet.sources") == [(f"127.0.0.1:{server.port}",)]


def write(server, row):
    server.rows(f"INSERT INTO shop.t VALUES ({row})")
    assert until(lambda: attempt(db, f"SELECT id FROM m.t WHERE id = {row}") == [(row,)], 60), "the row did not come"


def snapshots():
    return sum(log.read_text().count("Taking a snapshot of source m") for log in (cluster.dir / "logs").glob("*.log"))


def switch_after(statement, old, new, row):
    """Gives whether the replica was still read after the statement, and how many snapshots its promotion cost."""
    write(old, row)
    assert until(lambda: reads(new), 60), "the replica is not read"
    before = snapshots()
    old.rows(statement)
    write(old, row + 1)
    kept = until(lambda: reads(new), 10)
    old.rows("SET PERSIST read_only = ON")
    new.catch_up(old)
    new.rows("STOP REPLICA", "RESET REPLICA ALL", "SET PERSIST read_only = OFF")
    old.rows(
        f"CHANGE REPLICATION SOURCE TO SOURCE_HOST = '127.0.0.1', SOURCE_PORT = {new.port}, SOURCE_USER = 'root', SOURCE_AUTO_POSITION = 1",
        "START REPLICA",
    )
    write(new, row + 2)
    return kept, snapshots() - before


control = switch_after("DROP VIEW IF EXISTS shop.audit", primary, replica, 10)
assert control == (True, 0), f"the control: {control}"
kept, copies = switch_after("DROP TRIGGER IF EXISTS shop.audit", replica, primary, 20)
verdict(
    kept and not copies,
    f"the replica was {'still' if kept else 'no longer'} read, and its promotion cost {copies} snapshots",
)
