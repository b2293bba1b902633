"""One session of a role with no privileges makes its gateway die of memory, with settings and savepoints.

Promise 7: no client or data makes a node die of memory. docs/reference/limits.md: past a limit the error is 54000 or 53200.

Steps: in a block, give a setting a new value of 900 kB and set a savepoint, up to 3,000 times. Each savepoint keeps its value.
Expected: an error for that session, and another client's session goes on.
Got: "Terminating due to java.lang.OutOfMemoryError" after about 850 rounds, and every session of that gateway breaks.
"""

from harness import Cluster, attempt, until, verdict

cluster = Cluster("--sources", "a", "--workers", "2")
bystander = cluster.connect()
bystander.execute("CREATE USER guest PASSWORD 'a long secret'")
guest = cluster.connect(user="guest", password="a long secret")
guest.execute("BEGIN")
for turn in range(3000):
    outcome = attempt(
        guest, f"SELECT length(set_config('app.note', repeat('x', 900000) || '{turn}', true)); SAVEPOINT s"
    )
    if isinstance(outcome, str):
        break
died = until(lambda: cluster.logs_with("OutOfMemoryError"), 3)
answer = attempt(bystander, "SELECT 1")
verdict(
    not died and answer == [(1,)],
    f"after {turn + 1} rounds, out of memory: {died or 'no node'}; another client's SELECT 1 gives {answer}",
)
