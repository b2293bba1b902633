"""One SELECT over two sources gets 40001 while one of them changes its primary, as in a rolling restart.

Promise: a single statement never conflicts (P19).
Steps: join tables of two sources over and over, and pause the voters of one for 3 s, as a slow election would.
Expected: every read answers. Got: 40001, "this transaction's moment lacks source".
Cause: only writes took another moment.
"""

import threading
import time

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "a,b", "--workers", "1", memory_mb=4000)
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY); CREATE TABLE b.t (id int PRIMARY KEY)")
JOIN = "SELECT count(*) FROM a.t x, b.t y"
db.execute(JOIN)
for voter in cluster.nodes(role="source"):
    if voter["name"].startswith("b"):
        cluster.pause(voter)
        threading.Timer(3, cluster.resume, [voter]).start()
answers, end = [], time.monotonic() + 5
while time.monotonic() < end:
    answers.append(attempt(db, JOIN))
errors = {answer for answer in answers if isinstance(answer, str)}
verdict(not errors, f"the errors of {len(answers)} reads: {errors}")
