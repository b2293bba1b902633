"""A Kafka table whose primary key is jsonb, under key_format = 'text', holds the Base64 of each key.

Promise: a string fills "any type, as SQL reads that text", and "keys are compared after decoding" (N57, N49).
Steps: two records have the keys {"a":1} and {"a": 1}. The control is an append table with a jsonb key_column, under the same key_format.
Expected: one row, whose key is that document, as the control reads it.
Got: two rows, whose keys are JSON strings such as "eyJhIjoxfQ==". A lookup by the key finds nothing.
Cause (read): RecordDecoder.readKey hands the bytes to Cell.of, which for a JSON column writes them with Json.write. RecordDecoder.whole
  has the missing case.
"""

from brokers import Brokers, Producer
from harness import Cluster, attempt, verdict

brokers = Brokers()
producer = Producer(brokers)
producer.ask("create", "t", 1)
for key in ('{"a":1}', '{"a": 1}'):
    producer.send("t", key, '{"v": 1}')
db = Cluster("--sources", "").connect(options="-c statement_timeout=60s")
db.execute(f"CREATE SOURCE k FROM KAFKA (brokers '{brokers.plain}')")
db.execute("CREATE TABLE k.control (id jsonb, v int) WITH (topic = 't', key_format = 'text', key_column = id)")
assert attempt(db, "SELECT DISTINCT id FROM k.control") == [({"a": 1},)], "the control"
db.execute("CREATE TABLE k.t (id jsonb PRIMARY KEY, v int) WITH (topic = 't', key_format = 'text')")
got = attempt(db, "SELECT id FROM k.t")
assert isinstance(got, list), got
verdict(got == [({"a": 1},)], f"the keys are {got}")
