"""A real MySQL server, from the program in FRESHET_MYSQLD_8, with the database `shop`. It is stopped at exit."""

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
