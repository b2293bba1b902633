"""P318: "Each Avro record is read by the schema that wrote it."

Steps: the registry has a schema whose namespace is `lumen-eu.fleet`. Avro's Java library long checked no namespace, so registries hold
such schemas and Java producers write with them. Debezium makes the namespace of the topic's name, where hyphens are common. The
names of types play no part in reading a record. The control has `lumen_eu.fleet`.
Expected: the row.
Got: every record is bad: 'schema 2 can't be used: Namespace part "lumen-eu" is invalid'. No option helps.
Cause (seen): Registry.fetch parses with Avro's default NameValidator, though it already turns off the check of defaults.
"""

import http.server
import json
import threading

from brokers import Brokers, Producer
from harness import PORT, Cluster, attempt, verdict

NAMESPACES = {"1": "lumen_eu.fleet", "2": "lumen-eu.fleet"}


class Registry(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        namespace = NAMESPACES.get(self.path.split("?")[0].rsplit("/", 1)[1])
        schema = {
            "type": "record",
            "name": "Ping",
            "namespace": namespace,
            "fields": [{"name": "truck", "type": "int"}],
        }
        body = json.dumps({"schema": json.dumps(schema)} if namespace else {"error_code": 40403}).encode()
        self.send_response(200 if namespace else 404)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_):
        pass


registry = http.server.ThreadingHTTPServer(("127.0.0.1", PORT + 1040), Registry)
threading.Thread(target=registry.serve_forever, daemon=True).start()
brokers = Brokers()
producer, session = Producer(brokers), Cluster("--sources", "s", memory_mb=4000).connect()
session.execute(f"CREATE SOURCE gps FROM KAFKA (brokers '{brokers.plain}', registry 'http://127.0.0.1:{PORT + 1040}')")


def read(schema):
    producer.ask("create", f"t{schema}", 1)
    producer.send(f"t{schema}", None, bytes([0, 0, 0, 0, schema, 14]))
    session.execute(f"CREATE TABLE gps.t{schema} (truck int) WITH (topic = 't{schema}', format = 'avro')")
    return attempt(session, f"TABLE gps.t{schema}"), attempt(session, f"SELECT reason FROM gps.t{schema}_errors")


assert read(1) == ([(7,)], []), "the control is wrong"
rows, errors = read(2)
verdict(rows == [(7,)], f"rows {rows}, errors {errors}")
