"""Opens a ticket, and sees it in a view on another connection. Its arguments are a connection URL and a queue."""

import random
import sys

import psycopg


def open_ticket(url: str, queue: str) -> str:
    """Gives the commit's position. It can go to any other client, say in a cookie."""
    with psycopg.connect(url, autocommit=True) as connection:
        connection.execute("INSERT INTO orders.tickets VALUES (%s, %s)", [random.getrandbits(63), queue])
        return connection.info.parameter_status("freshet.last_commit")


def count_tickets(url: str, queue: str, commit: str) -> int:
    """Waits until the view holds that commit, on whichever gateway."""
    with psycopg.connect(url, autocommit=True) as connection:
        connection.execute("SELECT set_config('freshet.min_frontier', %s, false)", [commit])
        row = connection.execute("SELECT tickets FROM open_tickets WHERE queue = %s", [queue]).fetchone()
        return row[0] if row else 0


if __name__ == "__main__":
    url, queue = sys.argv[1:]
    commit = open_ticket(url, queue)
    print(commit, "|", queue, count_tickets(url, queue, commit))
