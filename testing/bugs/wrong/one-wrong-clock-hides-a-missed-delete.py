"""One machine's clock that was ahead when an outage began makes an upsert table miss a delete, and keep the key for good.

Promise: "A table that may have missed records stops its source" (P315), while "most machines' clocks are right" (assumptions.md). "Timeouts,
    leases and the order of writes need only clocks that run at about the same pace."
Steps: of three machines, that of the leading capture node has a clock that is an hour ahead. Freshet can't reach the broker for longer than
    delete.retention.ms, and meanwhile that capture node is killed. A key is deleted, and the cleaner removes the delete. The broker can be
    reached again. The control is such an outage under right clocks.
Expected: the source stops, as the control's does, or the key is gone.
Got: it goes on, and the table keeps the key.
Cause (read, and the control agrees): Place.levelAtMillis is one leader's wall clock, and TableStream.checkGaps subtracts it from the next one's.
"""

import contextlib
import json
import os
import socket
import subprocess
import threading
import time

import psycopg
from brokers import Brokers, Producer
from clocks import going_by
from harness import PORT, SCRATCH, _cleanups, attempt, until, verdict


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


def start_machines(layout, *options):
    """Starts each node as a process, with a file for each machine's clock. Gives the nodes, the files and a session."""
    folder, running, clocks = SCRATCH / "mine", {}, {}
    words = [f"--machines={each}" for each in layout] + ["--sources=a", f"--port={PORT}", *options]
    subprocess.run(["./freshet", "init", "--dir", folder, *words], check=True, stdout=subprocess.DEVNULL)
    for node in json.loads((folder / "cluster.json").read_text())["nodes"]:
        machine = node.get("machine") or node["host"]
        clocks[machine] = SCRATCH / f"clock-{machine}"
        if not clocks[machine].exists():
            clocks[machine].write_text("+0")
        process = subprocess.Popen(
            ["./freshet", "node", node["name"], "--cluster", folder / "cluster.json", "--dir", SCRATCH / node["name"]],
            env={**os.environ, "FRESHET_JAVA_OPTS": "-Xmx192m", **going_by(clocks[machine])},
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        _cleanups.append(process.kill)
        running[node["name"]] = machine, process

    def connect():
        with contextlib.suppress(psycopg.Error):
            return psycopg.connect((folder / "url").read_text().strip(), autocommit=True)

    return running, clocks, until(connect, 120)


def is_stopped(name):
    return "RESYNC" in str(attempt(db, f"SELECT waiting_for FROM freshet.sources WHERE name = '{name}'"))


def keeps_a_deleted_key(name, offset):
    producer.send(name, "doomed", '{"v": 1}')
    create = f"CREATE SOURCE {name} FROM KAFKA (brokers '{broker.relayed}')"
    assert until(lambda: (got := attempt(db, create)) == [] or "already exists" in got, 60)
    db.execute(f"CREATE TABLE {name}.t (id text PRIMARY KEY, v int) WITH (topic = '{name}', key_format = 'text')")
    assert until(lambda: attempt(db, f"SELECT id FROM {name}.t") == [("doomed",)], 60)
    status = subprocess.run(["./freshet", "status", "--json", "--dir", SCRATCH / "mine"], capture_output=True).stdout
    leader = next(
        node["name"] for node in json.loads(status)["nodes"] if node["role"] == "capture" and node.get("leader")
    )
    machine, process = running[leader]
    clocks[machine].write_text(offset)
    time.sleep(3)
    producer.send(name, "other", '{"v": 1}')
    assert until(lambda: attempt(db, f"SELECT count(*) FROM {name}.t") == [(2,)], 60)
    broker.relay.cut()
    if offset != "+0":
        process.kill()
    producer.send(name, "doomed", None)
    assert until(lambda: producer.send(name, "other", '{"v": 2}') and not broker.has(name, "doomed"), 60), (
        "the delete is still there"
    )
    time.sleep(2)
    broker.relay.is_cut = False
    until(lambda: is_stopped(name) or isinstance(attempt(db, f"TABLE {name}.t"), list), 60)
    rows = attempt(db, f"SELECT id, v FROM {name}.t ORDER BY id")
    assert isinstance(rows, list) or is_stopped(name), rows
    return not is_stopped(name) and ("doomed", 1) in rows and rows


broker = RelayedBroker("log.cleaner.backoff.ms=500")
broker.compacted(["control", "ahead"], 5000)
producer = Producer(broker)
running, clocks, db = start_machines(
    ["127.0.0.[1-3]=source,replica,controller,store,capture,gateway,worker"], "--workers=1"
)
assert until(lambda: attempt(db, "CREATE TABLE IF NOT EXISTS a.t (id int PRIMARY KEY)") == [], 90)
db.execute("SET statement_timeout = '15s'")
assert not keeps_a_deleted_key("control", "+0"), "the control kept the key"
db.execute("DROP SOURCE control CASCADE")
kept = keeps_a_deleted_key("ahead", "+1h")
verdict(
    not kept,
    f"the key 'doomed' was deleted, and the table has {kept}" if kept else "the source stopped, or the key is gone",
)
