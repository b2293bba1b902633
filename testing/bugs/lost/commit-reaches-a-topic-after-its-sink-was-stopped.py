"""A commit that the network has held back reaches a topic after STOP has succeeded.

Promise: P194, and docs/guides/sinks.md, "Once STOP or DROP SINK has returned, the sink writes nothing more."
Steps: a relay before the broker falls silent just as a sink sends its commit. The sink is stopped, twice if that fails. Then the relay
  delivers what it has.
Expected: STOP fails with 40003, or the topic stays as it was. Got: it succeeds with a warning, and the topic gets a record.
Cause: EndedSinks waits for a deadline that Kafka doesn't have.
"""

import contextlib
import socket
import threading

from brokers import Brokers
from harness import PORT, Cluster, attempt, until, verdict

END_TXN, RELAY_PORT = 26, PORT + 1080
armed, flowing = threading.Event(), threading.Event()
flowing.set()


def carry(source, destination, are_requests):
    with contextlib.suppress(OSError), source.makefile("rb") as frames:
        while size := frames.read(4):
            frame = frames.read(int.from_bytes(size))
            if are_requests and armed.is_set() and int.from_bytes(frame[:2]) == END_TXN:
                armed.clear()
                flowing.clear()
            flowing.wait()
            destination.sendall(size + frame)


def relay(listener):
    while True:
        client = listener.accept()[0]
        broker = socket.create_connection(("127.0.0.1", int(brokers.plain.split(":")[1])))
        for way in (client, broker, True), (broker, client, False):
            threading.Thread(target=carry, args=way, daemon=True).start()


brokers = Brokers()
brokers.kill(0)
with (brokers.dir / "0.properties").open("a") as settings:
    settings.write(f"advertised.listeners=PLAIN://127.0.0.1:{RELAY_PORT},GUARDED://{brokers.guarded}\n")
brokers.start(0)
threading.Thread(target=relay, args=[socket.create_server(("127.0.0.1", RELAY_PORT))], daemon=True).start()
db = Cluster("--sources", "s", "--workers", "1", memory_mb=4000).connect()
db.execute("CREATE TABLE s.t (id int PRIMARY KEY); INSERT INTO s.t VALUES (1)")
db.execute("CREATE MATERIALIZED VIEW v AS TABLE s.t")
db.execute(f"CREATE SINK copy FROM v INTO KAFKA (brokers '127.0.0.1:{RELAY_PORT}', topic 'copy', key (id))")
current = "SELECT 1 FROM freshet.sinks WHERE frontier IS NOT NULL AND waiting_for IS NULL"
assert until(lambda: attempt(db, current) == [(1,)], 120), "the first load never came"
armed.set()
db.execute("INSERT INTO s.t VALUES (2)")
assert until(lambda: not flowing.is_set(), 60), "the sink sent no commit"
answer = attempt(db, "ALTER SINK copy STOP") and attempt(db, "ALTER SINK copy STOP")
flowing.set()
if not answer:
    verdict(not until(lambda: len(brokers.records("copy")) > 1, 15), "a record arrived after STOP had succeeded")
stopped = until(lambda: attempt(db, "ALTER SINK copy STOP") == [], 60)
verdict(answer.startswith("40003") and stopped, f"{answer}; with the broker back, STOP succeeds: {stopped}")
