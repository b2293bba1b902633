"""While a table's fetches are slow, compaction takes a record, and a fresh read lacks a key that was never deleted.

Promise: a frontier has "every record that was committed before the brokers were asked" (P311). "While a compacted topic is read over 0.5 s
    late, its source shows no frontier, since compaction may have taken records that one would need" (reference/kafka-sources.md).
Steps: a proxy keeps back the table's fetches for a few seconds, as a quota would, and passes all other requests. A key is written, and a read
    begins. Two seconds later the key is written again, and the cleaner removes its first record. The fetches go on. In the control, another
    key's record follows the first one before the read begins.
Expected: the read has the key, with either value, as in the control.
Got: about half of the reads lack their key.
Cause (read, and the control agrees): Fetcher.Run.upTo ends a run at its last record before the cut. So TableStream.checkGaps doesn't see a gap
    that reaches the cut, and the cut isn't spoiled.
"""

import contextlib
import socket
import subprocess
import threading
import time

from brokers import Brokers, Producer
from harness import PORT, Cluster, attempt, until, verdict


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


def read_across_a_compaction(key, followed):
    relay, answer = broker.relay, []
    relay.holding.clear(), relay.fetching.clear()
    assert relay.holding.wait(10)
    producer.send("t", key, f'{{"v": "first of {key}"}}')
    if followed:
        producer.send("t", "other", '{"v": ""}')
    reader = threading.Thread(target=lambda: answer.append(attempt(db, f"SELECT v FROM k.t WHERE id = '{key}'")))
    reader.start()
    time.sleep(2)
    producer.send("t", key, '{"v": "second"}')
    time.sleep(0.05)
    producer.send("t", f"after {key}", '{"v": ""}')
    assert until(lambda: not broker.has("t", f"first of {key}"), 30), "the cleaner has not removed the record"
    relay.fetching.set()
    reader.join()
    assert until(lambda: attempt(db, f"SELECT v FROM k.t WHERE id = '{key}'") == [("second",)], 30)
    return answer[0]


broker = RelayedBroker("log.cleaner.backoff.ms=500")
broker.compacted(["t"], 86_400_000)
producer, db = Producer(broker), Cluster("--sources", "", "--workers", "1", memory_mb=3000).connect()
producer.send("t", "old", '{"v": ""}')
db.execute(f"CREATE SOURCE k FROM KAFKA (brokers '{broker.relayed}')")
db.execute("CREATE TABLE k.t (id text PRIMARY KEY, v text) WITH (topic = 't', key_format = 'text')")
db.execute("SET statement_timeout = '40s'")
assert attempt(db, "SELECT id FROM k.t") == [("old",)]
control = read_across_a_compaction("a", followed=True)
assert control and isinstance(control, list), f"the control gave {control}"
got = [read_across_a_compaction(key, followed=False) for key in "bcdefgh"]
verdict(
    [] not in got, f"seven keys were committed before a read of each began, and never deleted; the reads gave {got}"
)
