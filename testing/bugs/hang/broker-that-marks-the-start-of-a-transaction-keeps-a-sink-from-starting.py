"""A sink never writes a row to brokers that put a control record before a transaction's first record, as Redpanda does.

Promise (docs/guides/sinks.md): a sink keeps a Kafka topic equal to its view. Kafka's protocol doesn't promise that offsets have no gaps.
Steps: stand in for Redpanda (rm_stm's tx_fence batch, which takes an offset) by a proxy before a real broker. As a partition joins a
  transaction, it has the broker write one marker of another producer there. In the control it writes none. This was not run on Redpanda itself.
Expected: 20 rows. Got: CREATE SINK succeeds, and the sink waits for ever for "its target, which is not where the sink left it".
Cause: TopicWriter.onAnswer and accountsFor take exactly one offset for each record and one for each commit, so even the claim is out of step.
"""

import contextlib
import os
import socket
import struct
import subprocess
import threading
from collections import Counter

import brokers
from harness import PORT, Cluster, attempt, until, verdict

PROXY, ADD_PARTITIONS, WRITE_MARKERS = PORT + 1060, 24, 27


class Fronted(brokers.Brokers):
    def _format(self, number):
        """With the first version of transactions, which Redpanda has too."""
        spawn = subprocess.Popen
        with contextlib.ExitStack() as undo:
            undo.callback(setattr, subprocess, "Popen", spawn)
            subprocess.Popen = lambda words, **more: spawn([*words, "--feature", "transaction.version=0"], **more)
            return super()._format(number)

    def start(self, *numbers):
        with (self.dir / "0.properties").open("a") as settings:
            settings.write(f"advertised.listeners=PLAIN://127.0.0.1:{PROXY},GUARDED://{self.guarded}\n")
        super().start(*numbers)


def to_broker():
    return socket.create_connection(("127.0.0.1", PORT + 1050))


def frame(link):
    size = link.recv(4, socket.MSG_WAITALL)
    return size + link.recv(struct.unpack(">i", size)[0], socket.MSG_WAITALL) if len(size) == 4 else b""


def mark(request):
    """Both requests list topics and their partitions in the same bytes."""
    at = 14 + struct.unpack_from(">h", request, 12)[0] + 1
    topics = request[at + request[at] + 10 : -1]
    markers = b"\x02" + struct.pack(">qh?", 1 << 40, 0, False) + topics + struct.pack(">i", 0) + b"\0\0"
    message = struct.pack(">hhih", WRITE_MARKERS, 1, 1, 0) + b"\0" + markers
    with to_broker() as link:
        link.sendall(struct.pack(">i", len(message)) + message)
        assert frame(link)


def relay(source, target, marks):
    with contextlib.suppress(OSError), source:
        while message := frame(source):
            if (
                marks
                and struct.unpack_from(">h", message, 4)[0] == ADD_PARTITIONS
                and message[14:].startswith(b"freshet")
            ):
                mark(message)
            target.sendall(message)
        target.shutdown(socket.SHUT_RDWR)


def serve(door):
    while True:
        client = door.accept()[0]
        with contextlib.suppress(OSError):
            broker = to_broker()
            threading.Thread(
                target=relay, args=(client, broker, not os.environ.get("BUG_CONTROL")), daemon=True
            ).start()
            threading.Thread(target=relay, args=(broker, client, False), daemon=True).start()


threading.Thread(target=serve, args=[socket.create_server(("127.0.0.1", PROXY))], daemon=True).start()
kafka, db = Fronted(), Cluster("--sources", "s", "--workers", "1", memory_mb=4000).connect()
db.execute("CREATE TABLE s.t (id int PRIMARY KEY); INSERT INTO s.t SELECT generate_series(1, 20)")
db.execute("CREATE MATERIALIZED VIEW v AS TABLE s.t")
db.execute(f"CREATE SINK k FROM v INTO KAFKA (brokers '127.0.0.1:{PROXY}', topic 'out', key (id))")
reasons = Counter()
until(lambda: reasons.update(attempt(db, "SELECT waiting_for FROM freshet.sinks")), 30)
rows = len(kafka.records("out"))
verdict(rows == 20, f"the topic has {rows} of 20 rows, and the sink mostly waits for {reasons.most_common(1)[0][0]}")
