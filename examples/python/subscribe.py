"""Keeps a copy of a view through any disconnect. Its arguments are a connection URL for each gateway."""

import itertools
import os
import random
import signal
import socket
import sys
import time
from collections import Counter

import psycopg
from psycopg import sql

# A gateway that is paused or cut off says nothing. A healthy one sends something every second.
SILENCE_SECONDS = 1.5


class Copy:
    """How many copies there are of each row, at exactly `frontier`. The two change only together."""

    def __init__(self) -> None:
        self.rows: Counter[tuple] = Counter()
        self.frontier = ""

    def follow(self, connection: psycopg.Connection) -> None:
        after = sql.SQL("AFTER {}").format(self.frontier) if self.frontier else sql.SQL("")
        # Lines wait here until their frontier closes. If the connection breaks first, they will be sent again.
        pending: Counter[tuple] = Counter()
        with connection.cursor().copy(sql.SQL("COPY (SUBSCRIBE open_tickets {}) TO STDOUT").format(after)) as lines:
            for frontier, diff, *row in lines.rows():
                heard()
                if diff != "0":
                    pending[tuple(row)] += int(diff)
                    continue
                self.rows += pending
                self.frontier = frontier
                if pending:
                    print(frontier, *sorted(" ".join(row) for row in self.rows.elements()), sep=" | ", flush=True)
                pending.clear()


def heard(*_: object) -> None:
    signal.setitimer(signal.ITIMER_REAL, SILENCE_SECONDS)


def follow_until_silent(copy: Copy, url: str) -> None:
    """psycopg has no timeout for reading, so an alarm breaks the connection."""
    with (
        psycopg.connect(url, autocommit=True, connect_timeout=5) as connection,
        socket.socket(fileno=os.dup(connection.fileno())) as line,
    ):
        signal.signal(signal.SIGALRM, lambda *_: line.shutdown(socket.SHUT_RDWR))
        connection.add_notice_handler(heard)
        heard()
        try:
            copy.follow(connection)
        finally:
            signal.setitimer(signal.ITIMER_REAL, 0)


def main() -> None:
    copy = Copy()
    first, *others = sys.argv[1:]
    # Each subscriber has its own order, so that a lost gateway's spread over the rest.
    random.shuffle(others)
    for url in itertools.cycle([first, *others]):
        try:
            follow_until_silent(copy, url)
        except psycopg.Error as error:
            if error.sqlstate == "72000":
                print("Starting over:", error, file=sys.stderr)
                copy = Copy()
            elif isinstance(error, psycopg.OperationalError):
                print("Trying the next gateway:", error, file=sys.stderr)
                time.sleep(0.2)
            else:
                raise


if __name__ == "__main__":
    main()
