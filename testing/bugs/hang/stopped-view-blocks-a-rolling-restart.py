"""One view that is stopped at a limit keeps `freshet restart` from ever restarting the workers.

Promise: P64, "`freshet restart` restarts every node while the cluster serves"; P84, one view never harms its neighbours.
Steps: a view passes a limit and is stopped. Run `freshet restart`. No fault.
Expected: every pid changes, and the command returns.
Got: all other nodes restart, and then it prints "Waiting for stand-ins for worker-1, worker-2" again and again. By the code it gives up after an
hour. It never names the view. A restart is how the manual says to raise the worker's limit that stopped the view.
Cause: RestartOrder.takeWorker (cli/.../machines/RestartOrder.java:99) wants a ready run for every run on the worker, and a broken group has none.
Behind it, the last await of Steering.restartAll (Steering.java:141) wants every view settled, which a stopped one never is (by reading).
Seen at f5b19908. Control: CONTROL=1 leaves out the big insert.
"""

import os
import subprocess

from harness import Cluster, attempt, until, verdict

limits = "--set", "worker.range_memory_mb=16", "--set", "worker.range_disk_bytes=1MB"
cluster = Cluster("--sources", "a", "--workers", "2", *limits)
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY, k int)")
db.execute(
    "CREATE MATERIALIZED VIEW v AS SELECT count(DISTINCT md5((l.id * 100000::bigint + r.id)::text)) FROM a.t l JOIN a.t r USING (k)"
)
db.execute("INSERT INTO a.t VALUES (0, 0)")
assert until(lambda: attempt(db, "SELECT * FROM v") == [(1,)], 20)
if not os.environ.get("CONTROL"):
    db.execute("INSERT INTO a.t SELECT g, 1 FROM generate_series(1, 1500) g")
    assert until(lambda: "limit" in str(attempt(db, "SELECT waiting_for FROM freshet.views")), 60), "not stopped"
before = {(node["name"], node["pid"]) for node in cluster.nodes()}
restart = subprocess.Popen(
    ["./freshet", "restart", "--dir", cluster.dir], env=cluster.env, stdout=subprocess.PIPE, text=True
)
until(lambda: restart.poll() is not None, 200)
status = restart.poll()
restart.terminate()
said = restart.communicate()[0].splitlines()
left = sorted(name for name, _ in before & {(node["name"], node["pid"]) for node in cluster.nodes()})
verdict(status == 0 and not left, f"status {status}; not restarted: {left}; {said.count(said[-1])} times: {said[-1]}")
