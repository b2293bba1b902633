"""A finished `UPDATE ... RETURNING` portal that is executed again says `UPDATE 3` again, though it changes nothing.

Promise: P71, an answer is one that PostgreSQL could give.
Steps: in a block, bind INSERT, UPDATE and DELETE with RETURNING. Execute each to its end, whole or two rows at a time, and once more.
Expected: PostgreSQL's tags, which count the rows of that Execute: `UPDATE 3` and `UPDATE 0`, or `UPDATE 1` and `UPDATE 0`.
Got: `UPDATE 3` each time. The rows were changed only once.
Cause: Writes.result makes the tag once, from the statement's count.
Control: CONTROL=1 executes each portal once, whole. It passes.
"""

import os
import socket
import struct

from harness import Cluster, Postgres, verdict

WRITES = [
    "INSERT INTO a.t VALUES (1, 0), (2, 0), (3, 0) RETURNING n",
    "UPDATE a.t SET n = n + 1 RETURNING n",
    "INSERT INTO a.t SELECT id, n FROM a.t ON CONFLICT (id) DO UPDATE SET n = t.n + 1 RETURNING n",
    "DELETE FROM a.t RETURNING n",
]
LIMITS = [[0]] if os.environ.get("CONTROL") else [[0, 0], [2, 2, 2], [3, 3]]


def message(kind, body):
    return kind + struct.pack("!i", len(body) + 4) + body


def answers(db):
    db.execute("CREATE TABLE a.t (id int PRIMARY KEY, n int)")
    db.execute("BEGIN")
    wire = socket.socket(fileno=os.dup(db.fileno()))
    wire.settimeout(30)
    replies = wire.makefile("rb")
    for limits in LIMITS:
        for sql in WRITES:
            wire.sendall(
                message(b"P", b"\0" + sql.encode() + b"\0\0\0")
                + message(b"B", bytes(8))
                + b"".join(message(b"E", b"\0" + struct.pack("!i", limit)) for limit in limits)
                + message(b"S", b"")
            )
            seen, kind = [], None
            while kind != b"Z":
                kind, length = struct.unpack("!ci", replies.read(5))
                body = replies.read(length - 4)
                if kind in b"CDEs":
                    seen.append((body[6:] if kind == b"D" else body).decode().strip("\0") or "suspended")
            yield seen


postgres = Postgres().connect()
postgres.execute("CREATE SCHEMA a")
freshet = Cluster("--sources", "a", "--workers", "2", memory_mb=4000).connect()
differing = [pair for pair in zip(answers(freshet), answers(postgres), strict=True) if pair[0] != pair[1]]
for got, expected in differing:
    print(got, "should be", expected)
verdict(not differing, f"{len(differing)} of {len(WRITES) * len(LIMITS)} portals differ from PostgreSQL's")
