"""Query strings that read one source and write to the other wait for each other in a circle, with no fault, and hold up both sources' plain writers.

Promise: docs/guides/transactions.md, "Only reads of the tables of the source that a transaction writes to take part in its conflicts"; P43.
Steps: four clients send "SELECT a row of a; UPDATE a row of b RETURNING n", four the mirror image, and one plain writer updates each row.
Expected: as at 890bf751, about 200 strings a second and no long wait. Got: about 10 a second, waits of over 2 s, and the plain writers do a twentieth of their work.
Cause: KeptWorkspaces.holdsUp and anyInsists: one that starts to insist now waits for those that do. SourceWork.insist applies to every
  source that the transaction has open, also one that it only reads. So T1 holds a and waits at b, and T2 holds b and waits at a, until a patience runs out.
Control: the same strings with both reading a first, in the same run; and 890bf751.
"""

import threading
import time

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "a,b", "--workers", "1", memory_mb=4000)
for source in "ab":
    cluster.connect().execute(
        f"CREATE TABLE {source}.t (id int PRIMARY KEY, n bigint); INSERT INTO {source}.t VALUES (1, 0)"
    )
READ, WRITE = "SELECT n FROM {}.t WHERE id = 1;", "UPDATE {}.t SET n = n + 1 WHERE id = 1"


def run(*strings):
    done, waits, plain = threading.Event(), [], []

    def repeat(sql, into):
        connection = cluster.connect(options="-c statement_timeout=20s", prepare_threshold=None)
        while not done.is_set():
            start = time.monotonic()
            attempt(connection, sql)
            into.append(time.monotonic() - start)
            time.sleep(0.002)

    jobs = [(sql + " RETURNING n", waits) for sql in strings * 4] + [(WRITE.format(source), plain) for source in "ab"]
    threads = [threading.Thread(target=repeat, args=job) for job in jobs]
    for thread in threads:
        thread.start()
    time.sleep(10)
    done.set()
    for thread in threads:
        thread.join()
    return {
        "strings": len(waits),
        "worst": round(max(waits), 1),
        "plain writes": len(plain),
        "their worst": round(max(plain), 1),
    }


one_way = [READ.format("a") + WRITE.format("b"), READ.format("a") + WRITE.format("a")]
run(*one_way)
control = run(*one_way)
crossed = run(READ.format("a") + WRITE.format("b"), READ.format("b") + WRITE.format("a"))
verdict(crossed["strings"] > control["strings"] / 4, f"crossed: {crossed}; control: {control}")
