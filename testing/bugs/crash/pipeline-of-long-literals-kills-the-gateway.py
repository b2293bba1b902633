"""Twenty INSERTs of 15 MB each, sent in one pipeline, end the gateway and all its sessions.

Promise: docs/reference/limits.md: "Past a limit the error is 54000 ... and the session goes on". Each statement and each row is within its limit.
Steps: one pipeline of twenty one-row INSERTs whose text is spelt out as a literal. The gateway has a heap of 3 GB; one of a few hundred
megabytes refuses the pipeline instead.
Expected: the rows are inserted, or the pipeline is refused with 54000 or 53200.
Got: the gateway stops with "a message to a-1 is too big". It counts the parameters of queued writes but not their literals, so it sends all
twenty in one message, which passes the link's limit of 256 MB.
"""

import time

import psycopg
from harness import Cluster, verdict

cluster = Cluster("--sources", "a", "--workers", "2", "--set", "java_options.gateway=-Xmx3g", memory_mb=4000)
db = cluster.connect(prepare_threshold=None)
db.execute("CREATE TABLE a.t (id int PRIMARY KEY, body text)")
pids = {node["name"]: node["pid"] for node in cluster.nodes()}
answer = "done"
try:
    with db.pipeline():
        for n in range(20):
            db.execute(f"INSERT INTO a.t VALUES ({n}, '{'x' * 15_000_000}')")
except psycopg.Error as error:
    answer = f"{error.sqlstate or 'broken'} {str(error).splitlines()[0]}"
time.sleep(2)
stopped = [node["name"] for node in cluster.nodes() if node.get("pid") != pids[node["name"]]]
verdict(
    not stopped,
    f"the pipeline: {answer}; nodes that stopped: {stopped}; logs with 'is too big': {cluster.logs_with('is too big')}",
)
