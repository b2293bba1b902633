"""A client behind the service: it writes, reads a view, and keeps what it must find in the end."""

import random
import threading
import time

import psycopg
from kubelet import Kubelet

DEFINITIONS = """
    CREATE TABLE main.moves (id bigint PRIMARY KEY, amount int, sent float8);
    CREATE MATERIALIZED VIEW totals AS SELECT count(*), sum(amount), max(sent) FROM main.moves"""


def connect(kubelet: Kubelet, release: str) -> psycopg.Connection:
    while True:
        for pod in sorted(kubelet.ready(f"{release}-gateway"), key=lambda _: random.random()):
            try:
                password = pod.secret(release)["password"]
                return psycopg.connect(
                    host=pod.address,
                    port=6543,
                    user="freshet",
                    dbname="freshet",
                    password=password,
                    sslmode="require",
                    autocommit=True,
                    connect_timeout=2,
                    tcp_user_timeout=1000,
                )
            except psycopg.OperationalError:
                pass
        time.sleep(0.1)


def totals_with_own_commits(connection: psycopg.Connection) -> tuple:
    """Only in a block does a view wait for them."""
    with connection.transaction():
        return connection.execute("TABLE totals").fetchone()[:2]


class Traffic:
    """Each commit adds two rows whose amounts cancel, and is sent again until it is acknowledged."""

    def __init__(self, kubelet: Kubelet, release: str):
        self.kubelet, self.release = kubelet, release
        self.acknowledged, self.worst_age, self.wrong = 0, 0.0, []
        self.is_over = False
        with connect(kubelet, release) as connection:
            connection.execute(DEFINITIONS)
            self.write(connection)
            assert totals_with_own_commits(connection) == (2, 0)
        self.seen = 0
        self.threads = [
            threading.Thread(target=self.repeat, args=[step], daemon=True) for step in (self.write, self.read)
        ]
        for thread in self.threads:
            thread.start()

    def repeat(self, step) -> None:
        while not self.is_over:
            with connect(self.kubelet, self.release) as connection:
                try:
                    while not self.is_over:
                        step(connection)
                        time.sleep(0.02)
                except psycopg.OperationalError:
                    pass
                except Exception as error:
                    self.wrong.append(repr(error))

    def write(self, connection: psycopg.Connection) -> None:
        first, amount, now = 2 * self.acknowledged, random.randrange(1000), time.time()
        rows = f"({first}, {amount}, {now}), ({first + 1}, {-amount}, {now})"
        connection.execute(f"INSERT INTO main.moves VALUES {rows} ON CONFLICT DO NOTHING")
        self.acknowledged += 1

    def read(self, connection: psycopg.Connection) -> None:
        """The age includes any time in which no write or no read got through."""
        count, total, sent = connection.execute("TABLE totals").fetchone()
        if total != 0 or count % 2 or count < self.seen:
            self.wrong.append(f"the view had {count} rows that add up to {total}, after {self.seen} rows")
        self.worst_age = max(self.worst_age, time.time() - getattr(self, "latest", sent))
        self.seen, self.latest = count, sent

    def take_worst_age(self) -> float:
        worst, self.worst_age = self.worst_age, 0.0
        return worst

    def finish(self) -> int:
        """Gives the number of rows, which the table and the view must both have."""
        self.is_over = True
        for thread in self.threads:
            thread.join()
        with connect(self.kubelet, self.release) as connection:
            self.write(connection)
            rows = 2 * self.acknowledged
            assert connection.execute("SELECT count(*), max(id) + 1 FROM main.moves").fetchone() == (rows, rows)
            assert totals_with_own_commits(connection) == (rows, 0)
        assert not self.wrong, self.wrong[:5]
        return rows
