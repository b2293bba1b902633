"""A MySQL table stays missing after a failover has undone its DROP, which Freshet had never taken. The source says "streaming".

Promise: a promotion "goes on with no new copy, if that server has every commit that Freshet has taken", and otherwise the source stops
  (P295). A view fails only while its table "is gone" (N42).
Steps: Freshet reads the primary, and is behind, since a proxy holds the log back. The table is altered, which the replica gets, and then
  dropped by mistake, which the replica doesn't get. The proxy lets only the ALTER through. The primary is killed, and the replica is promoted
  to get the table back. In the control, the primary has not dropped it.
Expected: the view has the new primary's rows, or the source stops.
Got: the view gives 55000, "has been dropped". That lasts until some other DDL, or a RESYNC.
Cause (read): at the ALTER, Decoder.describe reads the catalog, which is ahead of the stream and lacks the table. MysqlConnection.open doubts
  a description that was ahead only by the `since` of the tables that it has, and a missing table has none.
"""

import contextlib
import os
import socket
import subprocess
import threading
import time

from harness import PORT, SCRATCH, Cluster, _cleanups, attempt, until, verdict
from mysqls import Session

may_send_alter = threading.Event()


class Server:
    def __init__(self, number):
        self.port, self.proxy_port, folder = PORT + 1040 + number, PORT + 1050 + number, SCRATCH / f"mysql-{number}"
        command = [os.environ["FRESHET_MYSQLD_8"], "--no-defaults", "--user=root", f"--datadir={folder}"]
        subprocess.run([*command, "--initialize-insecure"], check=True, capture_output=True)
        command += f"--bind-address=127.0.0.1 --port={self.port} --server-id={self.port} --socket= --mysqlx=OFF".split()
        self.process = subprocess.Popen(
            [*command, "--gtid-mode=ON", "--enforce-gtid-consistency=ON"], stderr=subprocess.DEVNULL
        )
        _cleanups.append(self.process.kill)
        assert until(self.answers, 120), "MySQL did not start"

    def rows(self, *statements):
        return Session(self.port).rows(*statements)

    def answers(self):
        with contextlib.suppress(OSError):
            return self.rows("SELECT 1")


def relay(source, target):
    """Passes MySQL's packets on, one by one."""
    with contextlib.suppress(OSError), source.makefile("rb") as packets:
        while header := packets.read(4):
            packet = packets.read(int.from_bytes(header[:3], "little"))
            if b"ALTER TABLE" in packet:
                may_send_alter.wait()
            if b"DROP TABLE" in packet:
                packets.read()
                break
            target.sendall(header + packet)
    with contextlib.suppress(OSError):
        target.shutdown(socket.SHUT_RDWR)


def proxy(server):
    door = socket.create_server(("127.0.0.1", server.proxy_port))
    while True:
        client = door.accept()[0]
        try:
            upstream = socket.create_connection(("127.0.0.1", server.port))
        except OSError:
            client.close()
            continue
        for ends in (client, upstream), (upstream, client):
            ends[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=relay, args=ends, daemon=True).start()


def url(port):
    return f"mysql://freshet:secret@127.0.0.1:{port}/shop?sslmode=disable"


def after_failover(name, old, new, drops):
    """The view's rows, and the source's state."""
    threading.Thread(target=proxy, args=(old,), daemon=True).start()
    new.rows(
        f"CHANGE REPLICATION SOURCE TO SOURCE_HOST = '127.0.0.1', SOURCE_PORT = {old.port}, SOURCE_USER = 'root', SOURCE_AUTO_POSITION = 1",
        "SET GLOBAL read_only = ON",
        "START REPLICA",
    )
    db.execute(f"CREATE SOURCE {name} FROM MYSQL (primary '{url(old.proxy_port)}')")
    db.execute(f"CREATE MATERIALIZED VIEW {name} AS SELECT id FROM {name}.t")
    assert until(lambda: attempt(db, f"TABLE {name}") == [(1,)], 60), "the first copy differs"
    may_send_alter.clear()
    old.rows(f"ALTER TABLE shop.t ADD {name} int")
    ((executed,),) = old.rows("SELECT @@global.gtid_executed")
    assert new.rows(f"SELECT WAIT_FOR_EXECUTED_GTID_SET('{executed}', 60)") == [("0",)], "it did not catch up"
    new.rows("STOP REPLICA", "RESET REPLICA ALL")
    if drops:
        old.rows("DROP TABLE shop.t")
    may_send_alter.set()
    time.sleep(5)
    old.process.kill()
    new.rows("SET GLOBAL read_only = OFF")
    db.execute(f"ALTER SOURCE {name} SET (primary '{url(new.port)}')")
    until(lambda: attempt(db, f"TABLE {name}.t") == [(1, *[None] * (1 + drops))], 30)
    return attempt(db, f"TABLE {name}"), attempt(db, f"SELECT state FROM freshet.sources WHERE name = '{name}'")


first, second, third = (Server(number) for number in range(3))
first.rows(
    "CREATE DATABASE shop",
    "CREATE TABLE shop.t (id int PRIMARY KEY)",
    "INSERT INTO shop.t VALUES (1)",
    "CREATE USER freshet IDENTIFIED BY 'secret'",
    "GRANT REPLICATION SLAVE, REPLICATION CLIENT ON *.* TO freshet",
    "GRANT SELECT ON shop.* TO freshet",
)
db = Cluster("--sources", "").connect(options="-c statement_timeout=30s", prepare_threshold=None)
control = after_failover("control", first, second, drops=False)
assert control == ([(1,)], [("streaming",)]), f"the control: {control}"
db.execute("DROP SOURCE control CASCADE")
rows, state = after_failover("dropped", second, third, drops=True)
verdict(
    rows == [(1,)] or state == [("stopped",)],
    f"MySQL has {third.rows('TABLE shop.t')}, the source is {state}, and the view gives {rows}",
)
