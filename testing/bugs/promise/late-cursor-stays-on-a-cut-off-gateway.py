"""A cursor's client that is busy while its gateway is cut off never gets the silence on which it would leave.

Promise (P42): a failed gateway's clients, who move on an error or 1.5 s of silence, are current within 5 s.
Steps: with rare closing lines, fetch a subscription's rows, cut the gateway off, and fetch again 3 s later. Time the notices.
Expected: a gap of over 1.5 s. Got: a notice each second.
Cause: the gateway used its one silence up while nobody was listening.
"""

import itertools
import time

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=3500)
db = cluster.connect(2)
db.execute("CREATE TABLE a.t (n int PRIMARY KEY); CREATE MATERIALIZED VIEW v AS TABLE a.t")
db.execute("SET freshet.progress_interval = '30s'")
db.execute("DECLARE c CURSOR FOR SUBSCRIBE v; FETCH 1 c; SET statement_timeout = '6s'")
cluster.freshet("fault", "isolate", "gateway-2")
time.sleep(3)
heard = [time.monotonic()]
db.add_notice_handler(lambda _: heard.append(time.monotonic()))
while not isinstance(attempt(db, "FETCH 100 c"), str):
    heard.append(time.monotonic())
longest = max(later - earlier for earlier, later in itertools.pairwise(heard))
verdict(longest > 1.5, f"the longest silence was {longest:.2f} s")
