"""P321: "each row that has expired since a rollup was made counts in it exactly once". The guide lets a rollup read "a built-in
table, an append table, or another rollup", and lets a table of errors expire.

Steps: an upsert table's errors expire into a rollup that counts them. Partition 0 has five bad records. While the cluster is down,
retention removes an unread record of partition 1. The source stops, and gets RESYNC. The control is the same with an append table.
Expected: a count of 5, or a refusal of the rollup, as for the upsert table itself.
Got: 10.
Cause (read): RollupBinder.checkInput takes any declared table without a primary key for an append table. But
TopicTables.copyingAgain gives an upsert table's errors a new copy too, which gets all the old bad records again.
"""

import time

from brokers import Brokers, Producer
from harness import Cluster, attempt, until, verdict

brokers = Brokers()
producer, cluster = Producer(brokers), Cluster("--sources", "s", memory_mb=4000)
session = cluster.connect()
producer.ask("create", "trucks", 2)
session.execute(f"CREATE SOURCE gps FROM KAFKA (brokers '{brokers.plain}')")
for name, key in ("events", ""), ("latest", "PRIMARY KEY"):
    session.execute(f"CREATE TABLE gps.{name} (id int {key}, depot int) WITH (topic = 'trucks')")
    made = attempt(
        session,
        f"""CREATE TABLE gps.{name}_bad ON EXPIRY AS
                                SELECT partition, count(*) FROM gps.{name}_errors WHERE partition = 0 GROUP BY 1""",
    )
    if key and made[:5] == "0A000":
        verdict(True, made)
    session.execute(f"ALTER TABLE gps.{name}_errors SET (expire_by = sent_at, expire_after = '1 second')")


def counts():
    return [attempt(session, f"SELECT count FROM gps.{name}_bad") for name in ("events", "latest")]


for number in range(5):
    producer.send("trucks", str(number), '{"depot": "north"}')
assert until(lambda: counts() == [[(5,)]] * 2, 30), counts()
cluster.down()
producer.send("trucks", "9", '{"depot": 1}', partition=1)
producer.ask("trim", "trucks", 1)
cluster.up()
session = cluster.connect()
assert until(lambda: "RESYNC" in str(attempt(session, "SELECT waiting_for FROM freshet.sources")), 60), (
    "the source did not stop"
)
session.execute("ALTER SOURCE gps RESYNC")
assert until(lambda: attempt(session, "SELECT count(*) FROM gps.latest_errors WHERE partition = 1") == [(1,)], 60)
time.sleep(8)
control, got = counts()
assert control == [(5,)], f"the control has {control}"
verdict(got == [(5,)], f"five bad records count as {got}")
