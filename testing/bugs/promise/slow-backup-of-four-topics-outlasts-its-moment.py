"""A cluster with four Kafka sources can't be backed up once their rows take longer than a replica keeps its log.

Promise: a backup holds "every built-in table at one real moment, and the tables of Kafka sources", each of up to 156 GiB (operations/backups.md).
Steps: replicas keep 5 s of their log, in place of 15 minutes, and a built-in table is written. The bucket takes 25 s over each Kafka source's rows.
  Back up with three Kafka sources, which is the control, with four, and with three again.
Expected: both succeed, as in 0.5.0. Got: the second fails, since "its replicas no longer keep the moment that the backup began at".
Cause (read): `Backup.write` now starts the Kafka sources first, and `SideBySide` runs four sources at once. Nothing holds the moment meanwhile.
"""

import os
import socket
import threading
import time

from brokers import Brokers, Producer
from buckets import PORTS, Bucket
from harness import PORT, Cluster, verdict

brokers, bucket = Brokers(), Bucket()
producer = Producer(brokers)
producer.ask("create", "pings", 1)
producer.send("pings", None, '{"truck": 1}')
listener = socket.create_server(("127.0.0.1", PORT + 1040))
os.environ["AWS_ENDPOINT_URL"] = f"http://127.0.0.1:{PORT + 1040}"


def pump(source, target):
    try:
        while data := source.recv(65536):
            if data.startswith(b"PUT ") and b"/gps" in data.split(b"\n")[0]:
                time.sleep(25)
            target.sendall(data)
    except OSError:
        pass
    target.close()


def relay():
    while True:
        client, server = listener.accept()[0], socket.create_connection(("127.0.0.1", PORTS["s3.port"]))
        for ends in (client, server), (server, client):
            threading.Thread(target=pump, args=ends, daemon=True).start()


def write():
    with cluster.connect() as writer:
        while not done.wait(0.1):
            writer.execute("UPDATE a.t SET v = repeat(md5(v), 30)")


def backup(*sources):
    for name in sources:
        db.execute(f"CREATE SOURCE {name} FROM KAFKA (brokers '{brokers.plain}')")
        db.execute(f"CREATE TABLE {name}.pings (truck int) WITH (topic = 'pings')")
        db.execute(f"TABLE {name}.pings")
    began = time.monotonic()
    ended = cluster.freshet("backup", "--to", "s3://backups/nightly", "--key-file", str(bucket.key), check=False)
    assert time.monotonic() - began > 25, f"the bucket was not slow: {ended.stderr}"
    return ended.stderr.strip().split("\n")[-1] if ended.returncode else None


cluster = Cluster("--sources", "a", "--workers", "1", "--set", "source.retention_seconds=5", memory_mb=5000)
db = cluster.connect(options="-c statement_timeout=90s")
db.execute("CREATE TABLE a.t (id int PRIMARY KEY, v text); INSERT INTO a.t SELECT generate_series(1, 1000), ''")
done = threading.Event()
for task in relay, write:
    threading.Thread(target=task, daemon=True).start()
assert not (failure := backup("gps1", "gps2", "gps3")), f"the control failed: {failure}"
failure = backup("gps4")
db.execute("DROP SOURCE gps4 CASCADE")
assert not (again := backup()), f"the control failed afterwards: {again}"
done.set()
verdict(not failure, failure or "both backups succeeded")
