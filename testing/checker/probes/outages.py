"""P49, P65, P85 and P89: what clients and operators get while the controller, a source or replicas are away."""

import base64
import re
import threading
import time
import urllib.request

from harness import Cluster, attempt, until, verdict

cluster = Cluster("--sources", "a", "--workers", "2")
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY, n int)")
db.execute("INSERT INTO a.t VALUES (1, 1)")
db.execute("CREATE MATERIALIZED VIEW v AS SELECT n FROM a.t")
db.execute("CREATE MATERIALIZED VIEW failing AS SELECT 1 / (n - n) FROM a.t")
db.execute("SELECT * FROM v")
broken, added = [], 1
INCREMENT = "UPDATE a.t SET n = n + 1"


def check(promise, holds, figure):
    print(promise, "ok" if holds else "BROKEN", figure)
    if not holds:
        broken.append(f"{promise}: {figure}")


def timed(connection, sql):
    start = time.monotonic()
    return str(attempt(connection, sql))[:5], round(time.monotonic() - start, 2)


def write_for(connection, seconds):
    """The answers that were errors, and the longest wait."""
    global added
    end, answers = time.monotonic() + seconds, []
    while time.monotonic() < end:
        answers.append(timed(connection, INCREMENT))
    added += sum(answer == "[]" for answer, _ in answers)
    return [answer for answer, _ in answers if answer != "[]"], max(wait for _, wait in answers)


def metric(name, label):
    request = urllib.request.Request(f"http://127.0.0.1:{cluster.port + 1}/metrics")
    request.add_header("Authorization", "Basic " + base64.b64encode(f"freshet:{cluster.password}".encode()).decode())
    found = re.search(rf'^{name}{{[^}}]*"{label}"[^}}]*}} (\S+)', urllib.request.urlopen(request).read().decode(), re.M)
    return found and float(found[1])


def whole():
    assert until(lambda: all(node["up"] and node["ready"] for node in cluster.nodes()), 60), (
        "the cluster never came back"
    )


def interrupt(what, sql, limit, states=("57014",)):
    for how in "timeout", "cancel":
        session = cluster.connect()
        if how == "timeout":
            session.execute("SET statement_timeout = 500")
        else:
            threading.Timer(0.5, session.cancel_safe).start()
        state, wait = timed(session, sql)
        session.execute("ROLLBACK")
        goes_on = attempt(session, "SELECT 1") == [(1,)]
        check("P85", state in states and wait < limit and goes_on, f"{how} of {what}: {state} after {wait} s")


interrupt(
    "a long query",
    "SELECT count(*) FROM generate_series(1, 100000) a, generate_series(1, 100000) b WHERE a + b < 0",
    1.5,
)
interrupt(
    "a subscription",
    "DECLARE c CURSOR FOR SUBSCRIBE v; FETCH 9 FROM c; FETCH 9 FROM c; FETCH 9 FROM c; FETCH 9 FROM c",
    1.5,
)

controllers = cluster.nodes(role="controller")
for node in controllers:
    cluster.pause(node)
errors, wait = write_for(db, 8)
check("P89", not errors and wait < 1, f"without the controller: errors {errors}, longest wait {wait} s")
interrupt("a read-only transaction", "BEGIN READ ONLY; SELECT * FROM v", 1.5)
interrupt("DDL", "CREATE TABLE a.u (id int PRIMARY KEY)", 3.5, ("57014", "40003"))
for node in controllers:
    cluster.resume(node)
whole()

cut_off = cluster.connect(2)
cluster.freshet("fault", "isolate", "gateway-2", "a-1", "a-2", "a-3")
errors, wait = write_for(cut_off, 8)
check("P89", not errors and wait < 1, f"cut off with the source: errors {errors}, longest wait {wait} s")
cluster.freshet("fault", "heal")
whole()

replicas = cluster.nodes(role="replica")
for node in replicas:
    cluster.pause(node)
start = time.monotonic()
write_for(db, 6.5)
lag, age = metric("freshet_view_lag_seconds", "v"), time.monotonic() - start
check("P49", abs(lag - age) < 2, f"a lag of {lag} s, {age:.1f} s into a stall")
flags = [
    metric("freshet_view_stalled", "v"),
    metric("freshet_view_failing", "failing"),
    metric("freshet_node_up", "a-r1"),
]
check("P49", flags == [1, 1, 0], f"stalled, failing and up are {flags}")
for node in replicas:
    cluster.resume(node)
whole()

for name in "a-3", "a-1":
    cluster.kill(cluster.nodes(name=name)[0])
cluster.freshet("start", "a-1")
assert until(lambda: "waiting to hear from a-3" in cluster.nodes(name="a-1")[0]["detail"], 30)
interrupt("a write with no primary", "UPDATE a.t SET n = n", 3.5, ("57014", "40003"))
cluster.freshet("go-on", "--without", "a-3")
resumed = until(lambda: attempt(db, "UPDATE a.t SET n = n") == [], 30)
write_for(db, 2)
cluster.freshet("replace", "a-3")
whole()
cluster.kill(cluster.nodes(name="a-2")[0])
kept = until(lambda: attempt(db, "SELECT n FROM a.t") == attempt(db, "SELECT n FROM v") == [(added,)], 30)
check("P65", resumed and kept, f"after go-on and replace: {attempt(db, 'SELECT n FROM a.t')} of {added} increments")
verdict(not broken, broken or "every probe passed")
