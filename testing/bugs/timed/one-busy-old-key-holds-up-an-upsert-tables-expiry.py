"""docs/guides/expiry.md: "A row goes once `at < now() - expire_after`, normally within half a second". The guide lists what holds
rows up, and updates of an upsert table are not among them.

Steps: an upsert table's rows expire a day after `created`. One key, which was created long ago, is updated some hundred times a
second. For 45 s, lots of 100 other rows that are due are sent, each once the last has gone. In the control the busy key is not due.
Expected: each lot goes about as fast as in the control.
Got: the control's lots go in 0.3 s. The others take seconds, and one stayed for over 30 s. No gauge or message says so.
Cause (read): Expiring works out a step of up to 16,384 rows from the stored rows, while the last batch has yet to be applied.
ExpiryEdits.apply voids the whole step if one row has changed since, and the next begins with the same oldest row. So no row goes until
a batch happens to have no update of that key.
"""

import itertools
import statistics
import threading
import time

from brokers import Brokers, Producer
from harness import Cluster, until, verdict

brokers = Brokers()
producer, updater, session = Producer(brokers), Producer(brokers), Cluster("--sources", "s", memory_mb=4000).connect()
session.execute(f"CREATE SOURCE shop FROM KAFKA (brokers '{brokers.plain}')")


def update(topic, created, stop):
    for number in itertools.count():
        updater.send(topic, "-1", f'{{"created": "{created}", "n": {number}}}', wait=False)
        if stop.wait(0.001):
            return


def delays_beside(name, created, seconds):
    producer.ask("create", name, 1)
    session.execute(f"""CREATE TABLE shop.{name} (id int PRIMARY KEY, created timestamptz, n int)
                        WITH (topic = '{name}', expire_by = created, expire_after = '1 day')""")
    session.execute(f"CREATE MATERIALIZED VIEW {name} AS SELECT count(*) FROM shop.{name} WHERE id >= 0")
    updater.send(name, "-1", f'{{"created": "{created}"}}')
    stop, delays, end = threading.Event(), [], time.monotonic() + seconds
    thread = threading.Thread(target=update, args=(name, created, stop), daemon=True)
    thread.start()
    while time.monotonic() < end:
        for number in range(100):
            place = producer.send(name, str(number), '{"created": "2021-01-01", "n": 0}', wait=number == 99)
        session.execute(f"SELECT freshet.wait_for('shop', '{place}')")
        began = time.monotonic()
        until(lambda: session.execute(f"TABLE public.{name}").fetchone() == (0,), 30)
        delays.append(time.monotonic() - began)
    stop.set()
    thread.join()
    return round(statistics.mean(delays), 1), round(max(delays), 1)


control = delays_beside("young", "2100-01-01", 20)
assert control[0] < 1, f"the control's rows took {control} s"
mean, most = delays_beside("old", "2020-01-01", 45)
verdict(
    mean < max(1, 3 * control[0]),
    f"due rows stayed for {mean} s on average and up to {most} s; in the control for {control[0]} s and {control[1]} s",
)
