"""After brokers were put back, RESYNC skips records that the topic has, if one old record is dated ahead. The errors name a later offset.

Promise: after RESYNC "an append table keeps its rows, and goes on with what the topic has", and its errors have "the first offset that is
    missing" (P310, N55).
Steps: a table reads the records 1 to 8, of which the second is dated half an hour ahead. The broker is put back to a copy with 1 to 5, and 101
    to 105 are written. The source rightly stops, and gets a RESYNC. In the control, the second record has the right time.
Expected: 1 to 8 and 101 to 105, as in the control.
Got: 101 and 102 are missing, and the errors say that the log was put back only to offset 7, where 103 is.
Cause (read): TableStream.noteLosses finds where the logs part by the first record that is later than all which were read. If there is none, it
    takes the Anchor's offset, which is only an upper bound.
"""

import shutil
import time

from brokers import Brokers, Producer
from harness import SCRATCH, Cluster, attempt, until, verdict

NAMES = "control", "ahead"
brokers = Brokers()
cluster = Cluster("--sources", "", "--workers", "1", memory_mb=3000)
db, producer = cluster.connect(options="-c statement_timeout=30s"), Producer(brokers)


def send(name, numbers, millis="-"):
    [producer.send(name, None, f'{{"n": {number}}}', millis=millis) for number in numbers]


def numbers(name):
    got = attempt(db, f"SELECT n FROM {name}.t ORDER BY n")
    return got if isinstance(got, str) else [n for (n,) in got]


def why(name):
    return str(attempt(db, f"SELECT waiting_for FROM freshet.sources WHERE name = '{name}'"))


def stop_broker():
    brokers.processes[0].terminate()
    brokers.processes[0].wait()


for name in NAMES:
    producer.ask("create", name, 1)
    send(name, [1])
    send(name, [2], int(time.time() + 1800) * 1000 if name == "ahead" else "-")
    send(name, [3, 4, 5])
    db.execute(f"CREATE SOURCE {name} FROM KAFKA (brokers '{brokers.plain}')")
    db.execute(f"CREATE TABLE {name}.t (n int) WITH (topic = '{name}')")
    assert numbers(name) == [1, 2, 3, 4, 5]
stop_broker()
shutil.copytree(brokers.dir / "0", SCRATCH / "copy")
brokers.start(0)
db = cluster.connect(options="-c statement_timeout=30s")
for name in NAMES:
    send(name, [6, 7, 8])
    assert until(lambda name=name: numbers(name) == list(range(1, 9)), 60)
cluster.down()
stop_broker()
shutil.rmtree(brokers.dir / "0")
shutil.move(SCRATCH / "copy", brokers.dir / "0")
brokers.start(0)
producer = Producer(brokers)
for name in NAMES:
    send(name, range(101, 106))
cluster.up()
db = cluster.connect(options="-c statement_timeout=30s")
for name in NAMES:
    assert until(lambda name=name: "RESYNC" in why(name), 60), f"{name} did not stop"
    print(why(name))
    db.execute(f"ALTER SOURCE {name} RESYNC")
    assert until(lambda name=name: "RESYNC" not in why(name) and "105" in str(numbers(name)), 60)
assert numbers("control") == [*range(1, 9), *range(101, 106)], f"the control has {numbers('control')}"
got = numbers("ahead")
assert isinstance(got, list), got
verdict(101 in got, f"after the RESYNC the table has {got}")
