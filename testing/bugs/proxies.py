"""A proxy that doesn't pass on its client's close."""

import contextlib
import os
import socket
import threading
import time

import psycopg
from harness import PORT


def connect_by_proxy(cluster, gateway, *, gives_up=False, round_trip=0):
    """If it `gives_up`, the proxy closes the gateway's connection once it has failed to pass a message on, which takes a `round_trip` to show."""
    door = socket.create_server(("127.0.0.1", PORT + 290))
    upstream = socket.create_connection(("127.0.0.1", cluster.sql_port(gateway)))

    def relay(source, target):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                target.sendall(data)

    def proxy():
        with door:
            client = door.accept()[0]
        threading.Thread(target=relay, args=(client, upstream), daemon=True).start()
        relay(upstream, client)
        if gives_up:
            time.sleep(round_trip)
            upstream.shutdown(socket.SHUT_RDWR)
        threading.Event().wait()

    threading.Thread(target=proxy, daemon=True).start()
    return psycopg.connect(f"host=127.0.0.1 port={PORT + 290} user=freshet", password=cluster.password, autocommit=True)


def abandon(connection, sql):
    """Sends a query string, and hangs up."""
    connection.pgconn.send_query(sql.encode())
    socket.socket(fileno=os.dup(connection.fileno())).shutdown(socket.SHUT_RDWR)
