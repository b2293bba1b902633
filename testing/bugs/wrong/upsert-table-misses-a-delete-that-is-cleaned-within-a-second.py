"""An upsert table keeps a deleted key for good, if the cleaner removes the delete within a second.

Promise: "A table that may have missed records stops its source" (P315), and an upsert table has each key's last value (P421).
    reference/kafka-sources.md assumes that compaction takes "no delete within 1 s". That is not among the assumptions, and the topic's own
    delete.retention.ms says otherwise.
Steps: the topic has delete.retention.ms = 0, and the broker's cleaner wakes every 10 ms. A proxy keeps back the table's fetches for under a
    second. Meanwhile a key is deleted, and the cleaner removes the delete. In the control, the fetches are kept back for 3 s.
Expected: the source stops, as the control's does, or the key is gone, or such a topic is refused.
Got: the source goes on, and the table keeps the key.
Cause (read, and the control agrees): TableStream.checkGaps takes the greater of delete.retention.ms and LEAST_TOMBSTONE_MILLIS.
"""

import contextlib
import socket
import subprocess
import threading
import time

from brokers import Brokers, Producer
from harness import PORT, Cluster, attempt, verdict


class Relay:
    """A proxy. It keeps back a consumer's fetches while `fetching` is clear, and refuses everything while `is_cut`."""

    def __init__(self, port, target):
        self.door, self.target, self.ends = socket.create_server(("127.0.0.1", port)), target, []
        self.is_cut, self.fetching, self.holding = False, threading.Event(), threading.Event()
        self.fetching.set()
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
                if has_requests and message[:2] == b"\0\1" and not self.fetching.is_set():
                    self.holding.set()
                    self.fetching.wait()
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

    def compacted(self, topics, tombstone_millis):
        names = ", ".join(f'"{topic}"' for topic in topics)
        self.admin(f"""admin.createTopics(Stream.of({names}).map(name -> new NewTopic(name, 1, (short) 1).configs(Map.of(
            "cleanup.policy", "compact", "segment.ms", "1", "min.cleanable.dirty.ratio", "0", "min.compaction.lag.ms", "0",
            "delete.retention.ms", "{tombstone_millis}"))).toList()).all().get();""")

    def has(self, topic, text):
        """Whether some record in the topic's files has this text."""
        while True:
            with contextlib.suppress(FileNotFoundError):
                files = sorted((self.dir / "0" / f"{topic}-0").iterdir())
                return any(
                    text.encode() in file.read_bytes() for file in files if file.suffix in (".log", ".swap", ".cleaned")
                )


def after_a_delete(name, least_seconds):
    """Gives "stopped", "gone" or "kept", and for how long the fetches were kept back."""
    producer.send(name, "doomed", '{"v": 1}')
    db.execute(f"CREATE SOURCE {name} FROM KAFKA (brokers '{broker.relayed}')")
    refusal = attempt(
        db, f"CREATE TABLE {name}.t (id text PRIMARY KEY, v int) WITH (topic = '{name}', key_format = 'text')"
    )
    if "delete.retention.ms" in refusal:
        verdict(True, refusal)
    assert attempt(db, f"SELECT id FROM {name}.t") == [("doomed",)]
    relay = broker.relay
    relay.holding.clear(), relay.fetching.clear()
    assert relay.holding.wait(10)
    began = time.monotonic()
    producer.send(name, "doomed", None)
    while broker.has(name, "doomed") and time.monotonic() - began < 20:
        producer.send(name, "other", '{"v": 1}')
        time.sleep(0.03)
    time.sleep(max(0, began + least_seconds - time.monotonic()))
    relay.fetching.set()
    held = round(time.monotonic() - began, 2)
    rows = attempt(db, f"SELECT id FROM {name}.t")
    stopped = "RESYNC" in str(attempt(db, f"SELECT waiting_for FROM freshet.sources WHERE name = '{name}'"))
    assert stopped or isinstance(rows, list), rows
    db.execute(f"DROP SOURCE {name} CASCADE")
    time.sleep(1)
    return "stopped" if stopped else "kept" if ("doomed",) in rows else "gone", held


NAMES = [f"t{number}" for number in range(6)]
broker = RelayedBroker("log.cleaner.backoff.ms=10", "log.cleaner.dedupe.buffer.size=2097152")
broker.compacted(["control", *NAMES], 0)
producer, db = Producer(broker), Cluster("--sources", "", "--workers", "1", memory_mb=3000).connect()
db.execute("SET statement_timeout = '8s'")
control = after_a_delete("control", 3)
assert control[0] != "kept", "the control kept the key"
got = [after_a_delete(name, 0) for name in NAMES]
assert any(held < 0.9 for _, held in got), f"the cleaner was too slow: {got}"
verdict(
    all(end != "kept" for end, _ in got),
    f"the deleted key, by the seconds for which fetches were late: {got}; in the control {control}",
)
