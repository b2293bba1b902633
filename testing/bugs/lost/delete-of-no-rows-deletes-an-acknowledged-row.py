"""A transaction whose DELETE reported 0 rows deletes a row that another session was told is saved.

Promise 1 (an acknowledged change is saved). "Writes are serializable: a conflict is 40001".
Steps, with default settings and no fault: a consumer runs BEGIN; SELECT * FROM queue (no rows); DELETE FROM queue (DELETE 0); a SELECT that
counts another table; COMMIT. Before the COMMIT somebody updates a counted row, which leaves the count alone but makes the COMMIT run the
statements again. While it does, a producer inserts a row into queue, and is acknowledged.
Expected: the row is there afterwards. The consumer either comes first, or gets 40001.
Got: both commits succeed, and the row is gone. Nobody has seen it, and no statement has counted it.
"""

import threading
import time

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "a", "--workers", "2")
consumer, producer = cluster.connect(), cluster.connect()
producer.execute("CREATE TABLE a.queue (id int PRIMARY KEY); CREATE TABLE a.orders (id int PRIMARY KEY, note text)")
with producer.cursor().copy("COPY a.orders FROM STDIN") as copy:
    copy.write("".join(f"{i}\torder number {i}\n" for i in range(400_000)))

lost, rounds = [], 10
for job in range(rounds):
    producer.execute("DELETE FROM a.queue")
    consumer.execute("BEGIN")
    assert consumer.execute("SELECT * FROM a.queue").fetchall() == []
    assert consumer.execute("DELETE FROM a.queue").rowcount == 0
    start = time.monotonic()
    consumer.execute("SELECT count(*) FROM a.orders WHERE note LIKE '%77%'")
    scan = time.monotonic() - start
    producer.execute("UPDATE a.orders SET note = note || '.' WHERE id = 77")

    committing = threading.Thread(target=attempt, args=(consumer, "COMMIT"))
    committing.start()
    time.sleep(scan / 4)
    producer.execute(f"INSERT INTO a.queue VALUES ({job})")
    committing.join()
    if producer.execute("SELECT * FROM a.queue").fetchall() != [(job,)]:
        lost.append(job)
verdict(
    not lost, f"{len(lost)} of {rounds} acknowledged rows were deleted by a transaction that had been told DELETE 0"
)
