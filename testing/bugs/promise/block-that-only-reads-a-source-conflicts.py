"""A block gets 40001 for reading a source that it doesn't write to, even if it writes nothing at all.

Promise (P19; docs/guides/transactions.md): "Only reads of the tables of the source that a transaction writes to take part in its conflicts".

Steps, with no fault: BEGIN, read row 1, let another client update row 1, and read row 2. Then the same after a write to another source.
That is any two SELECTs from psycopg without autocommit, or from JDBC with it off. PostgreSQL answers at every isolation level.
Expected: the second read answers.
Got, every time at 890bf751: it fails with 40001.
Control: it answers if nobody updates the row, and in BEGIN READ ONLY.
Cause: gateway/transaction/Transaction.java, `read`, and `Scans.within`. Every read at a primary joins a transaction there, whose
earlier answers source/client/RemoteTransaction.java sends again to be checked with each request, written to or not.
"""

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "a,b", "--workers", "2")
db, other = cluster.connect(), cluster.connect(2)
for source in "ab":
    db.execute(f"CREATE TABLE {source}.t (id int PRIMARY KEY, n int); INSERT INTO {source}.t VALUES (1, 0), (2, 0)")


def second_read(begin, is_updated):
    db.execute(begin)
    db.execute("SELECT n FROM a.t WHERE id = 1")
    if is_updated:
        other.execute("UPDATE a.t SET n = n + 1 WHERE id = 1")
    answer = attempt(db, "SELECT n FROM a.t WHERE id = 2")
    db.execute("ROLLBACK")
    return answer


failures = {
    (begin, is_updated): answer[:5]
    for begin in ("BEGIN", "BEGIN; UPDATE b.t SET n = 1", "BEGIN READ ONLY")
    for is_updated in (True, False)
    if (answer := second_read(begin, is_updated)) != [(0,)]
}
verdict(not failures, f"second reads that failed, by block and whether row 1 was updated: {failures}")
