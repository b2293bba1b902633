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
        self.is_over, self.parts = False, 0
        self.amounts: list[int] = []
        with connect(kubelet, release) as connection:
            connection.execute(DEFINITIONS)
            self.write(connection)
            assert totals_with_own_commits(connection) == (2, 0)
        self.seen, self.latest = 0, time.time()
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
        if len(self.amounts) == self.acknowledged:
            self.amounts.append(random.randrange(1000))
        first, amount, now = 2 * self.acknowledged, self.amounts[-1], time.time()
        rows = f"({first}, {amount}, {now}), ({first + 1}, {-amount}, {now})"
        connection.execute(f"INSERT INTO main.moves VALUES {rows} ON CONFLICT DO NOTHING")
        self.acknowledged += 1

    def read(self, connection: psycopg.Connection) -> None:
        """The age includes any time in which no write or no read got through."""
        count, total, sent = connection.execute("TABLE totals").fetchone()
        if total != 0 or count % 2 or not self.seen <= count <= 2 * len(self.amounts):
            self.wrong.append(f"the view had {count} rows that add up to {total}, after {self.seen} rows")
        self.worst_age = max(self.worst_age, time.time() - self.latest)
        self.seen, self.latest = count, sent

    def take_worst_age(self) -> float:
        worst, self.worst_age = max(self.worst_age, time.time() - self.latest), 0.0
        assert not self.wrong, self.wrong[:5]
        return worst

    def redefine(self, parts: int) -> None:
        """Replaces a second view, which has the rows by their numbers' remainders."""
        with connect(self.kubelet, self.release) as connection:
            connection.execute("DROP MATERIALIZED VIEW IF EXISTS parts")
            connection.execute(
                f"CREATE MATERIALIZED VIEW parts AS SELECT id % {parts}, count(*), sum(amount) FROM main.moves GROUP BY 1"
            )
        self.parts = parts

    def check_parts(self) -> None:
        """That view must be what some first commits add up to, with all that have been acknowledged among them."""
        if not self.parts:
            return
        least = 2 * self.acknowledged
        with connect(self.kubelet, self.release) as connection, connection.transaction():
            connection.execute("SET TRANSACTION READ ONLY")
            found = {part: (count, total) for part, count, total in connection.execute("TABLE parts")}
        rows = sum(count for count, _ in found.values())
        amounts = [signed for amount in self.amounts[: rows // 2] for signed in (amount, -amount)]
        shares = {part: amounts[part :: self.parts] for part in range(self.parts)}
        assert rows >= least and found == {part: (len(own), sum(own)) for part, own in shares.items() if own}, found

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
            assert connection.execute("TABLE totals").fetchone()[:2] == (rows, 0), "a lone read has gone back"
        assert not self.wrong, self.wrong[:5]
        return rows
