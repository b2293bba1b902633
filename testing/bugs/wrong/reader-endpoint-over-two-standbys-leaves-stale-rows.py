"""A `standby` URL that leads to several standbys, as a reader endpoint does, is accepted, and leaves stale rows in views for good.

Promise: promise 2, a view equals a full recomputation at its frontier. docs/guides/postgres.md asks for "no pooler or balancer", and says
  that CREATE SOURCE checks that list. It finds a pooler, but not this.
Steps: put a balancer, which picks a server for each connection, before two standbys. One replays 8 s late. Create a source while rows are
  updated, then stop the updates and let all catch up. So as not to depend on luck, it makes one draw that a real one can make: WAL senders go
  to the prompt standby, and other sessions to the late one. In the control all go to the prompt one.
Expected: a refusal, a wait, or the primary's rows. Got: old values at a fresh moment, and the source is `streaming`.
Cause: ChunkReaders opens sessions of its own, and nothing compares their server (Session.startedAt) with the one that is decoded.
"""

import contextlib
import os
import socket
import threading
import time

from harness import PORT, Cluster, Postgres, attempt, until, verdict

TABLES = 6


def relay(source, target):
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            target.sendall(data)
    with contextlib.suppress(OSError):
        target.shutdown(socket.SHUT_RDWR)


def balance(door):
    while True:
        client = door.accept()[0]
        is_sender = b"replication\0" in client.recv(4096, socket.MSG_PEEK)
        chosen = prompt if is_sender or os.environ.get("BUG_CONTROL") else late
        server = socket.create_connection(("127.0.0.1", chosen.port))
        for ends in (client, server), (server, client):
            ends[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=relay, args=ends, daemon=True).start()


def write():
    writer, row = primary.connect(), 0
    while not quiet.wait(0.05):
        row += 1
        writer.execute("".join(f"UPDATE t{n} SET n = n + 1 WHERE id = {row};" for n in range(TABLES)))


def total(schema):
    return f"SELECT sum(n) FROM ({' UNION ALL '.join(f'SELECT n FROM {schema}.t{n}' for n in range(TABLES))}) rows"


primary, quiet = Postgres(), threading.Event()
up = primary.connect()
for n in range(TABLES):
    up.execute(f"CREATE TABLE t{n} (id int PRIMARY KEY, n int); INSERT INTO t{n} SELECT generate_series(1, 20000), 0")
up.execute("CREATE PUBLICATION p FOR ALL TABLES")
prompt = Postgres("prompt", PORT + 1001, copy_of=primary)
late = Postgres("late", PORT + 1002, copy_of=primary, settings=["recovery_min_apply_delay=8s"])
threading.Thread(target=balance, args=[socket.create_server(("127.0.0.1", PORT + 1003))], daemon=True).start()
db = Cluster("--sources", "", "--workers", "1", memory_mb=4000).connect()
threading.Thread(target=write, daemon=True).start()
time.sleep(9)
readers = primary.url.replace(str(primary.port), str(PORT + 1003)) + "?sslmode=disable"
made = attempt(db, f"CREATE SOURCE s FROM POSTGRES (primary '{primary.url}', standby '{readers}', publication 'p')")
if made:
    verdict(True, made)
db.execute(f"CREATE MATERIALIZED VIEW v AS {total('s')}; SET statement_timeout = '5s'")
copied = until(lambda: isinstance(attempt(db, "TABLE v"), list), 150)
quiet.set()
time.sleep(12)
truth, source = attempt(up, total("public")), attempt(db, "SELECT state, waiting_for FROM freshet.sources")
db.execute("SET statement_timeout = '30s'; BEGIN READ ONLY")
answer = attempt(db, "TABLE v")
verdict(
    answer == truth or isinstance(answer, str),
    f"the primary has {truth}, and a fresh moment {answer}. The source is {source}",
)
