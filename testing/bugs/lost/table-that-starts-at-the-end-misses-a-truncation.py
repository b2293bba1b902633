"""P310: "Each committed record of a topic counts exactly once in each table over it, through any fault of Freshet's or the brokers'",
and P315: a truncated log "stops its source".

Steps: a partition has 20 records when a table is made with start = 'latest'. It gets no more before the machines lose power, and the
broker, which doesn't sync, comes back without the last 10. It is back first, and producers send 15 new records, at offsets 10 to 24.
Then Freshet starts. The control is a table that has read one record of its partition before the fault.
Expected: the 15 records, or a source that stops and names the truncation, as the control's does.
Got: only the last 5, with no stop and nothing among the errors.
Cause (read, and the control agrees): Place.in gives a start at the end the epoch -1, so the consumer has nothing to check the log
against until it has read a record of that partition. Continuity.of does the same with the offset at which a RESYNC goes on.
"""

import os

from brokers import Brokers, Producer
from harness import Cluster, attempt, until, verdict

NAMES = "busy", "quiet"

brokers = Brokers()
producer, cluster = Producer(brokers), Cluster("--sources", "s", memory_mb=4000)
session = cluster.connect()


def send(name, numbers):
    for number in numbers:
        producer.send(name, None, f'{{"n": {number}}}')


def segment(name):
    return brokers.dir / "0" / f"{name}-0" / f"{0:020}.log"


def is_stopped(name):
    return "RESYNC" in str(attempt(session, f"SELECT waiting_for FROM freshet.sources WHERE name = '{name}'"))


on_disk = {}
for name in NAMES:
    producer.ask("create", name, 1)
    send(name, range(10))
    on_disk[name] = segment(name).stat().st_size
    send(name, range(10, 20))
    session.execute(f"CREATE SOURCE {name} FROM KAFKA (brokers '{brokers.plain}')")
    session.execute(f"CREATE TABLE {name}.pings (n int) WITH (topic = '{name}', start = 'latest')")
send("busy", [20])
assert [attempt(session, f"TABLE {name}.pings") for name in NAMES] == [[(20,)], []]
cluster.down()
brokers.kill(0)
for name in NAMES:
    os.truncate(segment(name), on_disk[name])
brokers.start(0)
producer = Producer(brokers)
for name in NAMES:
    send(name, range(100, 115))
cluster.up()
session = cluster.connect()
session.execute("SET statement_timeout = '20s'")
assert until(lambda: is_stopped("busy"), 60), "the control did not stop"
rows = attempt(session, "SELECT n FROM quiet.pings ORDER BY n")
assert isinstance(rows, list) or is_stopped("quiet"), rows
verdict(
    is_stopped("quiet") or len(rows) == 15, f"of the 15 records that were sent after the fault, the table has {rows}"
)
