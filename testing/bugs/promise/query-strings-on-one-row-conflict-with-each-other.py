"""Query strings that update one row with RETURNING get 40001 when many clients send them at once.

Promise (P81; docs/guides/transactions.md): "A single statement never conflicts. Nor do writes that arrive together with their commit: one query
string, or one pipeline up to its Sync."

Steps, with no fault: 32 clients each send "BEGIN; UPDATE counter ... RETURNING n; COMMIT" for 6 s, as an application that numbers its rows does.
Expected: no 40001.
Got, in two runs at 9b7d2ac5: a quarter of them fail with it (232 and 236). With 8 clients, 0 and 2.
Control: two clients get none, and nor do 32 without RETURNING.
Cause: source/voter/KeptWorkspaces.java, `anyInsists`: "Two that insist don't wait for each other". So they spoil one another, one wins
each round, and gateway/session/Rerun.java gives up after MAX_RERUNS = 20.
"""

import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "a", "--workers", "2")
cluster.connect().execute(
    "CREATE TABLE a.counters (id int PRIMARY KEY, n bigint); INSERT INTO a.counters VALUES (1, 0)"
)
connections = [cluster.connect(1 + i % 2) for i in range(32)]


def outcomes(clients, returning):
    end = time.monotonic() + 6

    def send(connection):
        seen = Counter()
        while time.monotonic() < end:
            answer = attempt(connection, f"BEGIN; UPDATE a.counters SET n = n + 1 WHERE id = 1 {returning}; COMMIT")
            seen[answer[:5] if isinstance(answer, str) else "ok"] += 1
        return seen

    with ThreadPoolExecutor(clients) as pool:
        return dict(sum(pool.map(send, connections[:clients]), Counter()))


seen = {
    "32 without RETURNING": outcomes(32, ""),
    **{f"{clients} clients": outcomes(clients, "RETURNING n") for clients in (2, 8, 32)},
}
verdict(all(list(each) == ["ok"] for each in seen.values()), str(seen))
