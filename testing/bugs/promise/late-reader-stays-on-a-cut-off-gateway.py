"""A stream's client that takes most of a second over each event never meets the silence on which it would leave a cut-off gateway.

Promise (P42): a failed gateway's clients, who move on an error or 1.5 s of silence, are current within 5 s.
Steps: follow a view over HTTP, and cut the gateway off. Spend 0.8 s on each event, and time each wait for the next. The control spends none.
Expected: a wait of over 1.5 s. Got: none, so the client stays, and is told each second that its rows are behind.
Cause: the gateway is silent once, for 1.75 s, and can't see when its client reads.
"""

import base64
import os
import threading
import time
import urllib.request

from harness import Cluster, verdict

cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=3500)
db = cluster.connect(2)
db.execute("CREATE TABLE a.t (n int PRIMARY KEY); CREATE MATERIALIZED VIEW v AS TABLE a.t")
db.execute("TABLE v")
login = {"Authorization": "Basic " + base64.b64encode(f"freshet:{cluster.password}".encode()).decode()}
url = f"http://127.0.0.1:{cluster.sql_port(2) + 1}/views/v/changes"
stream = urllib.request.urlopen(urllib.request.Request(url, headers=login))
cut = threading.Thread(target=cluster.freshet, args=("fault", "isolate", "gateway-2"))
cut.start()
longest, notices = 0, 0
while notices < 6:
    asked = time.monotonic()
    line = stream.readline()
    assert line, "the stream ended"
    longest = max(longest, time.monotonic() - asked)
    notices += line == b"event: lag\n" and not cut.is_alive()
    if line == b"\n" and not os.environ.get("BUG_CONTROL"):
        time.sleep(0.8)
verdict(longest > 1.5, f"the longest wait was {longest:.2f} s")
