"""The copy of a table without a key starts again at each election of capture nodes, so it never ends if they come often enough.

Promise (docs/operations/postgres-failover.md): another capture node takes over, "even halfway through a snapshot".
Steps: follow such a table of 30 MB over a link of 3 MB/s. Whenever another 12 MB have passed, pause the node that decodes for 2 s.
Expected: the copy ends. Got: it has not when the table has passed four times over.
Cause: its chunks must share one snapshot, which ends with its leader's session.
Control: BUG_CONTROL=1 gives the table a key. With BUG_QUIET=1, no row is updated meanwhile.
"""

import contextlib
import os
import socket
import threading
import time

from harness import PORT, Cluster, Postgres, attempt, verdict

passed = []


def carry(source, target):
    with contextlib.suppress(OSError), source, target:
        while data := source.recv(1 << 15):
            if b"x" * 900 in data:
                with link:
                    time.sleep(len(data) / 3e6)
                passed.append(len(data))
            target.sendall(data)
        target.shutdown(socket.SHUT_RDWR)


def relay():
    while True:
        ends = listener.accept()[0], socket.create_connection(("127.0.0.1", pg.port))
        for pair in ends, ends[::-1]:
            threading.Thread(target=carry, args=pair, daemon=True).start()


pg = Postgres(settings=["fsync=off"])
up = pg.connect()
up.execute(f"""CREATE TABLE t AS SELECT id, 0 AS n, repeat('x', 1000) AS note FROM generate_series(1, 30000) id;
    ALTER TABLE t {"ADD PRIMARY KEY (id)" if os.environ.get("BUG_CONTROL") else "REPLICA IDENTITY FULL"};
    CREATE PUBLICATION p FOR TABLE t""")
link, listener = threading.Lock(), socket.create_server(("127.0.0.1", PORT + 1002))
threading.Thread(target=relay, daemon=True).start()
cluster = Cluster("--sources", "", "--workers", "1", "--set", "postgres.snapshot_sessions=1", memory_mb=4000)
db = cluster.connect()
db.execute(
    f"CREATE SOURCE s FROM POSTGRES (primary 'postgres://postgres@127.0.0.1:{PORT + 1002}/postgres', publication 'p')"
)
pauses, deadline = 0, time.monotonic() + 300
while attempt(db, "SELECT state FROM freshet.sources") != [("streaming",)]:
    assert time.monotonic() < deadline, "the copy stands still"
    if sum(passed) > 120e6:
        verdict(False, f"after {pauses} pauses, 120 MB have been read, and the copy has not ended")
    if not os.environ.get("BUG_QUIET"):
        up.execute("UPDATE t SET n = n + 1 WHERE id IN (1, 30000)")
    if sum(passed) > 12e6 * (pauses + 1):
        for node in [node for node in cluster.nodes(role="capture") if "decoding" in node["detail"]]:
            cluster.pause(node)
            time.sleep(2)
            cluster.resume(node)
            pauses += 1
    time.sleep(0.25)
assert pauses, "the copy ended before the first pause"
got, expected = attempt(db, "SELECT count(*), sum(n) FROM s.t"), attempt(up, "SELECT count(*), sum(n) FROM t")
verdict(got == expected, f"after {pauses} pauses and {sum(passed) // 10**6} MB, the copy has {got} of {expected}")
