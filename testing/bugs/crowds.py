"""Thousands of subscribers for a `canaries.Lab`."""

import multiprocessing
import os
import select
import signal
from concurrent.futures import ThreadPoolExecutor

import psycopg
from harness import until


class Crowd:
    """Subscribers on both gateways that read and discard. Each gateway's are in a process of their own."""

    def __init__(self, lab, queries):
        context = multiprocessing.get_context("fork")
        self.joined, self.size = context.Value("i", 0), len(queries)
        self.processes = [
            context.Process(target=self.serve, args=(lab, g, queries[g - 1 :: 2]), daemon=True) for g in (1, 2)
        ]
        for process in self.processes:
            process.start()

    def serve(self, lab, gateway, queries):
        signal.signal(signal.SIGTERM, signal.SIG_DFL)
        port = lab.cluster.sql_port(gateway)
        url = f"host=127.0.0.1 port={port} user=freshet dbname=freshet password={lab.cluster.password}"
        poll, kept = select.epoll(), []

        def join(query):
            connection = psycopg.pq.PGconn.connect(url.encode())
            connection.send_query(f"COPY (SUBSCRIBE {query}) TO STDOUT".encode())
            kept.append(connection)
            poll.register(connection.socket, select.EPOLLIN)
            with self.joined.get_lock():
                self.joined.value += 1

        ThreadPoolExecutor(3).map(join, queries)
        while True:
            for socket, _ in poll.poll():
                if not os.read(socket, 1 << 16):
                    poll.unregister(socket)

    def wait(self, seconds):
        until(lambda: self.joined.value == self.size, seconds)
        return self.joined.value

    def leave(self):
        for process in self.processes:
            process.kill()
