"""One SELECT over two sources gets 40001 while one of them changes its primary, as in a rolling restart.

Promise: a single statement never conflicts (P19).
Steps: join tables of two sources over and over, and pause the primary of one.
Expected: every read answers. Got: 40001, "this transaction's moment lacks source".
Cause: only writes took another moment.
"""

import time

from harness import Cluster, attempt, until, verdict

cluster = Cluster("--sources", "a,b", "--workers", "1", memory_mb=4000)
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY); CREATE TABLE b.t (id int PRIMARY KEY)")
JOIN = "SELECT count(*) FROM a.t x, b.t y"
db.execute(JOIN)
primary = until(lambda: [node for node in cluster.nodes(role="source", leader=True) if node["name"][0] == "b"], 60)[0]
cluster.pause(primary)
answers, end = [], time.monotonic() + 3
while time.monotonic() < end:
    answers.append(attempt(db, JOIN))
cluster.resume(primary)
errors = {answer for answer in answers if isinstance(answer, str)}
verdict(not errors, f"the errors of {len(answers)} reads: {errors}")
