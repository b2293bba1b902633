"""A big answer of POST /live is turned into JSON on its client's loop, so other subscribers of that gateway hear nothing for seconds.

Promise: P35, a quiet stream gets a line every second, and clients are told to take 1.5 s of silence for a lost gateway. PageEvents itself
says "Bigger answers are compared and encoded off the loop".
Steps: 16 subscribers watch one row. 40 clients then open the same live query of 90,000 rows together, as after the loss of another gateway.
In the control they open /views/loads/changes, which has the same rows.
Expected: the longest silence is about as in the control. Got: several seconds more, and the gateway logs that its loops were held up.
Cause (the stalls were seen, the rest read): FeedWriter.encoded gives heavy work to Computation.poll, which runs it on the loop until it has
spent enough Effort. PageEvents.Form.encode spends none, so it runs to its end there.
"""

import base64
import http.client
import json
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, verdict

CLIENTS = 40

cluster = Cluster("--sources", "s", "--workers", "1", memory_mb=6000)
admin = cluster.connect()
admin.execute("CREATE TABLE s.loads (id int PRIMARY KEY, note text)")
admin.execute("INSERT INTO s.loads SELECT g, repeat(md5(g::text), 7) FROM generate_series(1, 90000) g")
admin.execute(
    "CREATE MATERIALIZED VIEW loads AS TABLE s.loads; CREATE MATERIALIZED VIEW small AS SELECT min(id) FROM s.loads"
)
admin.execute("SELECT count(*) FROM loads, small")
LOGIN = {"Authorization": "Basic " + base64.b64encode(f"freshet:{cluster.password}".encode()).decode()}
silences = []


def stream(path, body=None):
    link = http.client.HTTPConnection("127.0.0.1", cluster.sql_port(2) + 1, timeout=100)
    link.request("POST" if body else "GET", path, body and json.dumps(body), LOGIN)
    return link.getresponse()


def listen():
    last = None
    for line in stream("/views/small/changes"):
        if line.startswith(b"data:"):
            silences.append(time.monotonic() - (last or time.monotonic()))
            last = time.monotonic()


def read_first_event(*request):
    with stream(*request) as answer:
        while (piece := answer.read1(1 << 20)) and not piece.endswith(b"}\n\n"):
            pass


def longest_silence(*request):
    time.sleep(3)
    silences.clear()
    with ThreadPoolExecutor(CLIENTS) as pool:
        list(pool.map(lambda _: read_first_event(*request), range(CLIENTS)))
    time.sleep(2)
    return round(max(silences), 1)


for _ in range(16):
    threading.Thread(target=listen, daemon=True).start()
read_first_event("/views/loads/changes")
control = longest_silence("/views/loads/changes")
assert control < 2.5, f"the control has a silence of {control} s"
got = longest_silence("/live", {"queries": {"q": {"sql": "SELECT * FROM loads ORDER BY id"}}})
verdict(got < control + 1.5, f"the other subscribers' longest silence was {got} s, and {control} s in the control")
