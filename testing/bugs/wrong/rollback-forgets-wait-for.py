"""After freshet.wait_for has returned, a rollback makes the session's reads lack the record again.

Promise: "After freshet.wait_for, the session's reads have the record" (P316).
Steps: the workers are paused, so that a view lags. A session waits for a record in a transaction, and ends that with ROLLBACK, as
  SQLAlchemy and pools do with a connection that has only read. Then it reads the view. In the control it ends with COMMIT.
Expected: the read waits for the view, as in the control, where it times out.
Got: it answers at once, without the record.
Cause (read): Settings.raiseMinFrontier is a SET, which a rollback undoes. freshet.last_commit is kept among the facts that outlive one.
"""

from brokers import Brokers, Producer
from harness import Cluster, attempt, verdict

brokers = Brokers()
producer = Producer(brokers)
producer.ask("create", "pings", 1)
producer.send("pings", None, '{"id": 0}')
cluster = Cluster("--sources", "")
db = cluster.connect()
db.execute(f"CREATE SOURCE k FROM KAFKA (brokers '{brokers.plain}')")
db.execute("CREATE TABLE k.pings (id int) WITH (topic = 'pings')")
db.execute("CREATE MATERIALIZED VIEW seen AS SELECT id FROM k.pings")
assert attempt(db, "TABLE seen") == [(0,)]
for worker in cluster.nodes(role="worker"):
    cluster.pause(worker)


def read_after(end, ping):
    session = cluster.connect(options="-c statement_timeout=5s")
    place = producer.send("pings", None, f'{{"id": {ping}}}')
    session.execute("BEGIN")
    session.execute("SELECT freshet.wait_for('k', %s)", [place])
    session.execute(end)
    return attempt(session, f"SELECT id FROM seen WHERE id = {ping}")


control = read_after("COMMIT", 1)
assert control[:5] == "57014", f"the control: {control}"
got = read_after("ROLLBACK", 2)
verdict(got != [], f"after wait_for and ROLLBACK, the read of that record gives {got}")
