"""A query that begins after a Kafka transaction's commit has returned lacks its records, while the brokers' markers are on their way.

Promise: "A query of a table, a transaction and REFRESH MATERIALIZED VIEW have every record that the brokers had committed when they began"
    (guides/kafka.md; P311).
Steps: a proxy keeps back the markers that the transaction's coordinator sends to the partition's leader, as a slow link between brokers would.
    A producer's commitTransaction() returns, and the table is read. In the control, the proxy passes them on.
Expected: the record, as in the control, or a wait; or the manual says that a transaction counts only once its markers are written.
Got: the query answers at once without it.
Cause (read): Readings.read takes each partition's last stable offset, which moves only with the marker. A commit is final before that.
"""

import contextlib
import socket
import subprocess
import threading

from brokers import Brokers, Producer
from harness import PORT, Cluster, attempt, until, verdict


class Relay:
    """A proxy. It keeps back transactions' markers while `passing` is clear, and refuses everything while `is_cut`."""

    def __init__(self, port, target):
        self.door, self.target, self.ends = socket.create_server(("127.0.0.1", port)), target, []
        self.is_cut, self.passing, self.holding = False, threading.Event(), threading.Event()
        self.passing.set()
        threading.Thread(target=self.serve, daemon=True).start()

    def cut(self):
        self.is_cut = True
        [self.close(end) for end in self.ends]

    @staticmethod
    def close(end):
        with contextlib.suppress(OSError):
            end.shutdown(socket.SHUT_RDWR)

    def serve(self):
        while client := self.door.accept()[0]:
            try:
                broker = None if self.is_cut else socket.create_connection(("127.0.0.1", self.target))
            except OSError:
                broker = None
            if not broker:
                client.close()
                continue
            self.ends += client, broker
            threading.Thread(target=self.carry, args=(client, broker, True), daemon=True).start()
            threading.Thread(target=self.carry, args=(broker, client, False), daemon=True).start()

    def carry(self, source, target, has_requests):
        source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        with contextlib.suppress(OSError), source.makefile("rb") as file:
            while size := file.read(4):
                message = file.read(int.from_bytes(size))
                if has_requests and message[:2] == b"\0\x1b" and not self.passing.is_set():
                    self.holding.set()
                    self.passing.wait()
                target.sendall(size + message)
        self.close(source), self.close(target)


class RelayedBroker(Brokers):
    """One broker. Those who begin at `relayed` reach it only through `relay`."""

    def __init__(self, *settings):
        self.settings, self.relayed = settings, f"127.0.0.1:{PORT + 1070}"
        self.relay = Relay(PORT + 1070, PORT + 1071)
        super().__init__()

    def _format(self, number):
        assert super()._format(number).wait() == 0
        plain, controller = self._address(number, 0), self._address(number, 2)
        lines = [
            f"listeners=PLAIN://{plain},RELAYED://127.0.0.1:{PORT + 1071},CONTROLLER://{controller}",
            f"advertised.listeners=PLAIN://{plain},RELAYED://{self.relayed}",
            "listener.security.protocol.map=PLAIN:PLAINTEXT,RELAYED:PLAINTEXT,CONTROLLER:PLAINTEXT",
        ]
        with (self.dir / f"{number}.properties").open("a") as file:
            file.write("\n".join([*lines, *self.settings]))
        return subprocess.Popen(["true"])


def commit_and_read(n):
    broker.admin(f"""var text = new org.apache.kafka.common.serialization.StringSerializer();
        try (var producer = new org.apache.kafka.clients.producer.KafkaProducer<>(Map.<String, Object>of(
                "bootstrap.servers", "{broker.plain}", "transactional.id", "p{n}", "enable.metrics.push", false), text, text)) {{
            producer.initTransactions();
            producer.beginTransaction();
            producer.send(new org.apache.kafka.clients.producer.ProducerRecord<>("t", "{{\\"n\\": {n}}}"));
            producer.commitTransaction();
        }}""")
    return attempt(db, f"SELECT n FROM k.t WHERE n = {n}")


broker = RelayedBroker("inter.broker.listener.name=RELAYED")
Producer(broker).ask("create", "t", 1)
db = Cluster("--sources", "", "--workers", "1", memory_mb=3000).connect(options="-c statement_timeout=15s")
db.execute(f"CREATE SOURCE k FROM KAFKA (brokers '{broker.plain}')")
db.execute("CREATE TABLE k.t (n int) WITH (topic = 't')")
assert until(lambda: attempt(db, "TABLE k.t") == [], 60)
assert commit_and_read(1) == [(1,)], "the control lacks its record"
broker.relay.passing.clear()
got = commit_and_read(2)
broker.relay.passing.set()
assert until(lambda: attempt(db, "SELECT n FROM k.t WHERE n = 2") == [(2,)], 40), "the record was not committed"
verdict(got != [], f"after commitTransaction() had returned, a query for its record gave {got}")
