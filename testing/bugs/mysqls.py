"""Real MySQL servers, from the programs in FRESHET_MYSQLD_8 and FRESHET_MYSQLD_9, with the database `shop`. They are stopped at exit."""

import io
import os
import socket
import struct
import subprocess

from harness import PORT, SCRATCH, _cleanups, until


class Session:
    """The root's, who has no password. A value is its text, or None."""

    def __init__(self, port):
        self.file = socket.create_connection(("127.0.0.1", port)).makefile("rwb")
        self._receive()
        self._send(1, struct.pack("<IIB23x", 0x88200, 1 << 24, 255) + b"root\0\0caching_sha2_password\0")
        self._receive()

    def rows(self, *statements):
        """Those of the last."""
        for statement in statements:
            self._send(0, b"\3" + statement.encode())
            columns, rows = self._receive()[0], []
            for _ in range(columns and columns + 1):
                self._receive()
            while columns and (row := self._receive())[0] != 0xFE:
                values = io.BytesIO(row)
                rows.append(tuple(self._value(values) for _ in range(columns)))
        return rows

    @staticmethod
    def _value(values):
        length = values.read(1)[0]
        if length == 0xFB:
            return None
        return values.read(length if length < 0xFB else int.from_bytes(values.read(length - 0xFA), "little")).decode()

    def _send(self, number, message):
        self.file.write(struct.pack("<I", len(message) | number << 24) + message)
        self.file.flush()

    def _receive(self):
        message = self.file.read(int.from_bytes(self.file.read(4)[:3], "little"))
        if not message or message[0] == 0xFF:
            raise OSError(message[3:].decode())
        return message


class Mysql:
    def __init__(self, port=PORT + 1040):
        self.port, self.url = port, f"mysql://freshet:secret@127.0.0.1:{port}/shop"
        command = [os.environ["FRESHET_MYSQLD_8"], "--no-defaults", "--user=root", f"--datadir={SCRATCH / 'mysql'}"]
        subprocess.run([*command, "--initialize-insecure"], check=True, capture_output=True)
        command += f"--bind-address=127.0.0.1 --port={port} --socket= --mysqlx=OFF".split()
        command += ["--gtid-mode=ON", "--enforce-gtid-consistency=ON"]
        _cleanups.append(subprocess.Popen(command, stderr=subprocess.DEVNULL).kill)
        self.url += f"?sslmode=verify-ca&sslrootcert={SCRATCH}/mysql/ca.pem"
        until(self._try_session, 120).rows(
            "CREATE DATABASE shop",
            "CREATE USER freshet IDENTIFIED BY 'secret'",
            "GRANT REPLICATION SLAVE, REPLICATION CLIENT ON *.* TO freshet",
            "GRANT SELECT ON shop.* TO freshet",
        )

    def rows(self, *statements):
        """Runs them in a new session."""
        return Session(self.port).rows("USE shop", *statements)

    def _try_session(self):
        try:
            return Session(self.port)
        except OSError:
            return None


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
