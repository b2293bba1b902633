"""A connection forgets its own commits at its fourth write, so its next transaction is decided by a view that lacks them.

Promise: "You need no position in a transaction block, in a query string of several statements, or in the query of a write. There a
    view waits until it holds the session's earlier commits to its tables" (guides/transactions.md, P19).
Steps: no fault, and one client. Ten new connections, one after another, each draw eight tickets:
    BEGIN; SELECT n FROM drawn; INSERT a ticket numbered n + 1; COMMIT. The view drawn counts the tickets. Each connection begins once
    it is level. In the control the same connections have each made forty writes to another table first.
Expected: the tickets are numbered 1 to 80, as in the control.
Got: each connection's fifth ticket has the number of its fourth, and that is stored for good.
Cause (read, and it fits the place): at its fourth write a session moves to a loop for commits (Habit, Connection.moveTo).
    Session.movedTo makes a new Transactions there, with an empty OwnCommits, so InputOpener.leastFrontier waits for nothing. Any other
    move does the same: to a loop for reads, back again, or to a further loop under load.
"""

from harness import Cluster, until, verdict

cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=3500)
db = cluster.connect()
db.execute(
    "CREATE TABLE a.tickets (id int PRIMARY KEY, number bigint); CREATE TABLE a.other (id serial PRIMARY KEY, x int)"
)
db.execute("CREATE MATERIALIZED VIEW drawn AS SELECT count(*) AS n FROM a.tickets")


def misnumbered(earlier_writes):
    """The tickets, counted within their connections, whose numbers are not their places."""
    db.execute("TRUNCATE a.tickets")
    for first in range(0, 80, 8):
        assert until(lambda first=first: db.execute("SELECT n FROM drawn").fetchone() == (first,), 30)
        with cluster.connect() as client:
            [client.execute("INSERT INTO a.other (x) VALUES (1)") for _ in range(earlier_writes)]
            for place in range(first + 1, first + 9):
                with client.transaction():
                    (n,) = client.execute("SELECT n FROM drawn").fetchone()
                    client.execute("INSERT INTO a.tickets VALUES (%s, %s)", [place, n + 1])
    return [(place - 1) % 8 + 1 for (place,) in db.execute("SELECT id FROM a.tickets WHERE number <> id ORDER BY id")]


assert not (control := misnumbered(40)), f"the control misnumbered {control}"
wrong = misnumbered(0)
verdict(
    not wrong,
    f"{len(wrong)} of 80 tickets got a number that had been given, at these writes of their connections: {wrong}",
)
