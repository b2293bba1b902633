"""A MySQL restore goes unnoticed, if the commits that it erased were of a second series of GTIDs, and none has come since the snapshot.

Promise: "a restore stops the source until RESYNC" (P295).
Steps: the server's folder is copied. A row is committed under a tagged GTID, and the source is made. While Freshet is down, the copy is put
    back, and another row is committed under that tag. The control is the same without the tag.
Expected: the source stops, as the control's does, or has the server's rows.
Got: it says "streaming", and has the erased row and not the new one, for good.
Cause (read, and the control agrees): Route.present takes the highest GTID of the primary's untagged series for the last transaction. That is
    older than the copy, so Route.hasSameLast finds it again.
"""

import os
import shutil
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
