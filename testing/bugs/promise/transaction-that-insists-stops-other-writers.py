"""A paused gateway, or another source's lagging replicas, stop a source's writers for many seconds.

Promises: P41, "Writes resume within 1 s of the loss of any one node". P43, "A source ... whose replicas lag delays neither other
sources' commits nor views that don't read it".

Steps: a writer on gateway 2 keeps updating one row of source a, and its longest wait is noted.
1. 16 clients on gateway 1 send "BEGIN; UPDATE that row RETURNING n; a short query; COMMIT". That gateway is paused for 4 s, four times.
2. Source b's replicas lag by 4 s, and one client runs INSERT INTO a.copy SELECT ... FROM a.counters JOIN b.t.
Expected: no wait of over 1 s.
Got, at 9b7d2ac5 and 1b7b3986: 1. a wait as long as the pause (12.0 s, in one of two single pauses); 2. waits of 4.0 s, in four runs of four.
Control: 1. the same pause while those clients send no RETURNING, and no pause; 2. the same statement with no lag.
Cause: gateway/transaction/Transactions.java, `insistIfDue`. From its third try a transaction makes others' commits wait, for a silence
that doubles up to 64 s. source/voter/KeptWorkspaces.java, `keep`, grants that whether or not the gateway is alive or waits for a replica.
"""

import threading
import time

from harness import Cluster, attempt, verdict

UPDATE = "UPDATE a.counters SET n = n + 1 WHERE id = 1"
QUERY = "SELECT count(*) FROM generate_series(1, 20000)"

cluster = Cluster("--sources", "a,b", "--workers", "2")
db = cluster.connect(2)
for table in ("a.counters", "a.copy", "b.t"):
    db.execute(f"CREATE TABLE {table} (id bigint PRIMARY KEY, n bigint); INSERT INTO {table} VALUES (1, 0)")
gateway = cluster.nodes(name="gateway-1")[0]


def repeat(connection, sql, done, waits):
    while not done.is_set():
        start = time.monotonic()
        attempt(connection, sql)
        waits.append(time.monotonic() - start)


def longest_wait(clients, sql, meanwhile):
    done, waits = threading.Event(), []
    threads = [threading.Thread(target=repeat, args=(cluster.connect(1), sql, done, [])) for _ in range(clients)]
    threads.append(threading.Thread(target=repeat, args=(db, UPDATE, done, waits)))
    for thread in threads:
        thread.start()
    time.sleep(2)
    waits.clear()
    meanwhile()
    done.set()
    for thread in threads:
        thread.join()
    return round(max(waits), 1)


def pause(times):
    for _ in range(times):
        cluster.pause(gateway)
        time.sleep(4)
        cluster.resume(gateway)
        time.sleep(2)


def copy():
    connection = cluster.connect(1, options="-c statement_timeout=30s")
    attempt(connection, "INSERT INTO a.copy SELECT c.n + 2, t.n FROM a.counters c JOIN b.t USING (id)")
    time.sleep(1)


waits = {
    "pause, control": longest_wait(16, f"BEGIN; {UPDATE}; {QUERY}; COMMIT", lambda: pause(2)),
    "no pause, control": longest_wait(16, f"BEGIN; {UPDATE} RETURNING n; {QUERY}; COMMIT", lambda: time.sleep(4)),
    "pause": longest_wait(16, f"BEGIN; {UPDATE} RETURNING n; {QUERY}; COMMIT", lambda: pause(4)),
    "lag, control": longest_wait(0, "", copy),
}
for replica in ("b-r1", "b-r2"):
    cluster.freshet("fault", "lag", replica, "4")
done = threading.Event()
threading.Thread(target=repeat, args=(cluster.connect(2), "UPDATE b.t SET n = n + 1", done, []), daemon=True).start()
waits["lag"] = longest_wait(0, "", copy)
done.set()
verdict(max(waits.values()) <= 1, f"the writer's longest waits, in seconds: {waits}")
