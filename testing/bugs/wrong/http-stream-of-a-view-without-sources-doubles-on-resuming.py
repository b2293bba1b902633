"""An HTTP stream of a view that reads no source sends all its rows again when it is resumed, so the subscriber's sum doubles.

Promise (P31, P32, P36): Last-Event-ID and freshet.after resume a stream, and HTTP gives the same answers as SQL.
Steps: a lookup view is made of VALUES. Its frontier is empty. A client takes the first event, and resumes with that event's id.
Expected: no rows, as with SQL's AFTER '', or 410. Got: 200, and both rows again with diff 1.
Cause: the event's id was empty, which stands for no id.
Control: CONTROL=1 takes the same rows from a table.
"""

import base64
import json
import os
import urllib.error
import urllib.request

from harness import Cluster, verdict

cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=4000)
db = cluster.connect()
db.execute("CREATE TABLE a.t (x int PRIMARY KEY); INSERT INTO a.t VALUES (1), (2)")
db.execute("CREATE MATERIALIZED VIEW v AS " + ("TABLE a.t" if os.environ.get("CONTROL") else "VALUES (1), (2)"))
db.execute("TABLE v")


def first_event(headers):
    headers["Authorization"] = "Basic " + base64.b64encode(f"freshet:{cluster.password}".encode()).decode()
    request = urllib.request.Request(f"http://127.0.0.1:{cluster.port + 1}/views/v/changes", headers=headers)
    with urllib.request.urlopen(request) as stream:
        return stream.readline().decode()[3:].strip(), json.loads(stream.readline()[5:])["changes"]


last, rows = first_event({})
try:
    more = first_event({"Last-Event-ID": last})[1]
except urllib.error.HTTPError as error:
    verdict(error.code == 410, f"resuming gave {error.code}")
verdict(not more, f"the first event {last!r} had {rows}, and resuming after it gave {more}")
