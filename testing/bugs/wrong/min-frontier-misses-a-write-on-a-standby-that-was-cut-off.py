"""A read under freshet.min_frontier lacks its write if the promoted standby had been cut off a moment before.

Promise: P222, P23 and P67. The guide says that a session's first read under a new position has the listed servers asked.
Steps: a listed standby is cut off for 7 s, and so misses a commit. The others die, the cut ends, and it is promoted. Insert a row
there, by the address that Freshet has, and read a view under that commit's position. BUG_CONTROL=1 stops the standby without the cut.
Expected: the read waits, and times out. Got: the erased history's rows, without the new one. Release 0.4.0 has it too.
Cause: Servers.findPrimary doesn't ask a server whose last question timed out, and HistoryChecks answers though no primary was heard.
"""

import contextlib
import os
import socket
import threading
import time

from harness import PORT, Cluster, Postgres, attempt, psycopg, until, verdict

cut, lost = threading.Event(), []
door = socket.create_server(("127.0.0.1", PORT + 1003))


def start(task, *arguments):
    threading.Thread(target=task, args=arguments, daemon=True).start()


def relay(source, target):
    with contextlib.suppress(OSError):
        while (data := source.recv(65536)) and not cut.is_set():
            target.sendall(data)
    if cut.is_set():
        lost.extend([source, target])
    else:
        with contextlib.suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)


def proxy():
    while True:
        client = door.accept()[0]
        if cut.is_set():
            lost.append(client)
            continue
        try:
            server = socket.create_connection(("127.0.0.1", heir.port))
        except OSError:
            client.close()
            continue
        start(relay, client, server)
        start(relay, server, client)


primary = Postgres()
app = primary.connect()
app.execute("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1); CREATE PUBLICATION p FOR ALL TABLES")
ahead, heir = Postgres("ahead", PORT + 1001, copy_of=primary), Postgres("heir", PORT + 1002, copy_of=primary)
start(proxy)
address = heir.url.replace(str(heir.port), str(PORT + 1003))
db = Cluster("--sources", "", "--workers", "1", memory_mb=4000).connect()
servers = f"primary '{primary.url}', standby '{ahead.url}', standby '{address}'"
db.execute(f"CREATE SOURCE a FROM POSTGRES ({servers}, publication 'p')")
db.execute("CREATE MATERIALIZED VIEW v AS SELECT count(*) AS every, count(*) FILTER (WHERE id = 2) AS new FROM a.t")
assert until(lambda: attempt(db, "TABLE v") == [(1, 0)], 60), "the view never came"
time.sleep(5)
if not os.environ.get("BUG_CONTROL"):
    cut.set()
heir.stop()
time.sleep(7)
app.execute("INSERT INTO t SELECT generate_series(101, 5100)")
assert until(lambda: attempt(db, "TABLE v") == [(5001, 0)], 90), "the commit never came"
primary.stop("immediate")
ahead.stop("immediate")
heir.start()
cut.clear()
healed = time.monotonic()
app = psycopg.connect(address, autocommit=True)
app.execute("SELECT pg_promote()")
app.execute("INSERT INTO t VALUES (2)")
[written] = app.execute("SELECT pg_current_wal_insert_lsn() - '0/0'").fetchone()
db.execute(f"SET statement_timeout = '4s'; SET freshet.min_frontier = 'a:{written}'")
after = time.monotonic() - healed
answer = attempt(db, "TABLE v")[:5]
verdict(
    answer == "57014",
    f"PostgreSQL has [(2, 1)], and {after:.1f} s after the cut a read under a:{written} gave {answer}",
)
