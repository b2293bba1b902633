"""P314: a bad record "in an upsert table fails the table's views until a later record mends its key", and makes no row.

Steps: an upsert table gets two good records, and one whose key is no integer. Queries that use no column then count its rows.
Expected: 2, or 22000.
Got: 3.
"""

from brokers import Brokers, Producer
from harness import Cluster, attempt, verdict

brokers = Brokers()
producer, session = Producer(brokers), Cluster("--sources", "s").connect()
producer.ask("create", "trucks", 1)
session.execute(f"CREATE SOURCE gps FROM KAFKA (brokers '{brokers.plain}')")
session.execute("CREATE TABLE gps.trucks (id int PRIMARY KEY, depot int) WITH (topic = 'trucks')")
for key in "1", "2", '"three"':
    place = producer.send("trucks", key, '{"depot": 7}')
session.execute(f"SELECT freshet.wait_for('gps', '{place}')")
queries = [
    "SELECT count(*) FROM gps.trucks",
    "SELECT count(*) FROM (SELECT 1 FROM gps.trucks LIMIT 10) q",
    "SELECT sum(1) FROM gps.trucks, (VALUES (1)) v",
    "SELECT count(*) FROM gps.trucks WHERE id > 0",
]
answers = [attempt(session, query) for query in queries]
verdict(all(each == [(2,)] or each[:5] == "22000" for each in answers), [each[:5] for each in answers])
