"""When the replica that Freshet reads applies a transaction of a third server's, the source's views stand still for good.

Promise: "A replica is read only if it ... has no transaction that the primary lacks" (the internals). "The replica that it reads is lost:
  Moves to another, or to the primary", and only erased commits stop a source (P295).
Steps: Freshet reads a replica. Give that a second channel, from a server with another database, as a reporting replica has. Insert on the
  primary. Then kill the replica. The control inserts before the second channel is there.
Expected: Freshet leaves that replica for the primary, as it does when the replica commits under its own UUID, and the view goes on.
Got: the view stands still, "whose primary doesn't answer", while the source says "streaming". Once the replica is gone, the source stops
  until RESYNC, because "a failover or restore erased commits".
Cause (the foreign GTID was seen in freshet.sources): Route.admit refuses only the replica's own UUID, and Route.require doesn't ask
  Survey.isSoundReplica again. So Place.taken gets a GTID that the primary will never have. Recent.lastWith then finds no later reading,
  and Route.prove takes it for an erased commit.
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


STATE = "SELECT state, waiting_for, decoding_server FROM freshet.sources"
primary = Server(0)
replica = Server(1, source=primary)
other = Server(2)
other.rows("RESET BINARY LOGS AND GTIDS", "CREATE DATABASE payroll")
primary.rows("CREATE TABLE shop.t (id int PRIMARY KEY)")
replica.catch_up(primary)
db = Cluster("--sources", "").connect(options="-c statement_timeout=60s")
db.execute(f"CREATE SOURCE m FROM MYSQL (primary '{primary.url}', replicas '{replica.url}')")
db.execute("CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM m.t")
primary.rows("INSERT INTO shop.t VALUES (1)")
assert until(lambda: attempt(db, "TABLE v") == [(1,)], 60), "the control did not appear"
assert attempt(db, STATE)[0][2] == f"127.0.0.1:{primary.port}"

replica.rows(
    f"CHANGE REPLICATION SOURCE TO SOURCE_HOST = '127.0.0.1', SOURCE_PORT = {other.port}, SOURCE_USER = 'root',"
    " SOURCE_AUTO_POSITION = 1 FOR CHANNEL 'payroll'",
    "START REPLICA FOR CHANNEL 'payroll'",
)
replica.catch_up(other)
time.sleep(1)
primary.rows("INSERT INTO shop.t VALUES (2)")
went_on = until(lambda: attempt(db, "TABLE v") == [(2,)], 30)
seen = attempt(db, STATE), attempt(db, "SELECT waiting_for FROM freshet.views")
replica.kill()
primary.rows("INSERT INTO shop.t VALUES (3)")
moved = until(lambda: attempt(db, "TABLE v") == [(3,)], 20)
verdict(went_on and moved, f"with the channel: {seen}; without the replica: {attempt(db, STATE)}")
