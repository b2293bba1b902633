"""An event stream that resumes by freshet.after sends every row again, as a change, if the request has an empty Last-Event-ID.

Promise: P32: a subscriber that resumes doubles nothing.
Steps: read a view over HTTP, insert a row, and resume from the read's frontier, as a client does that always sends the header and has had
no event yet. BUG_CONTROL=1 leaves the header out. Expected: the new row. Got: both rows. Release 0.4.0 has this bug too.
Cause: the header outranks the parameter even when it is empty, and an empty frontier means from the start.
"""

import base64
import http.client
import json
import os

from harness import PORT, Cluster, attempt, until, verdict

cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=4000)
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY); INSERT INTO a.t VALUES (1)")
db.execute("CREATE MATERIALIZED VIEW v AS TABLE a.t")


def get(path, headers):
    login = base64.b64encode(f"freshet:{cluster.password}".encode()).decode()
    gateway = http.client.HTTPConnection("127.0.0.1", PORT + 1, timeout=60)
    gateway.request("GET", path, headers={"Authorization": f"Basic {login}", **headers})
    return gateway.getresponse()


read = json.load(get("/views/v", {}))
db.execute("INSERT INTO a.t VALUES (2)")
assert until(lambda: len(attempt(db, "TABLE v")) == 2, 60), "the row never came"
stream = get(
    f"/views/v/changes?freshet.after={read['frontier']}", {} if os.environ.get("BUG_CONTROL") else {"Last-Event-ID": ""}
)
events = (json.loads(line[6:]) for line in stream if line.startswith(b"data: "))
changes = next(event["changes"] for event in events if event.get("changes"))
verdict(changes == [{"diff": 1, "row": {"id": 2}}], f"after {read['rows']} came {changes}")
