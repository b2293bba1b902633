"""A REPEATABLE READ block reads one row in two states, even going back, and commits with no error.

Promise (P19, P71; docs/guides/transactions.md): "Above READ COMMITTED, a read of a source's tables also gives 40001 if an earlier one's answer has
  changed." PostgreSQL gives the same row every time.
Steps: a block reads a row of a.t, alone or joined to b.t. Another client updates the row. The block reads it in the other way.
  The last block sums the accounts of a.t one at a time, around a transfer, and stores the total in b.
Expected: the same value each time, or 40001.
Got: alone, then joined: 0, 1. Joined, alone, joined: 1, 2, 1. A total of 110 is committed, though it was 100 at every position.
Cause: InputReader.choosePrimary sends a read of one source to the primary, and a join to the replicas at the block's moment. The
  primary checks only its own earlier answers, and the replicas' reads are checked only before a write to that source.
Control: CONTROL=1 makes all of a block's reads in one way, and is OK.
"""

import os

from harness import Cluster, attempt, verdict

CONTROL = bool(os.environ.get("CONTROL"))
ALONE = "SELECT v FROM a.t WHERE id = {}"
JOINED = "SELECT x.v FROM a.t x JOIN b.t y USING (id) WHERE id = {}"
cluster = Cluster("--sources", "a,b", "--workers", "1", memory_mb=4000)
reader, writer = cluster.connect(), cluster.connect()
for source in "ab":
    writer.execute(f"CREATE TABLE {source}.t (id int PRIMARY KEY, v int)")
    writer.execute(f"INSERT INTO {source}.t VALUES (1, 0), (2, 50), (3, 50)")


def values_around_an_update(first, *later):
    reader.execute("BEGIN ISOLATION LEVEL SERIALIZABLE")
    answers = [attempt(reader, first.format(1))]
    writer.execute("UPDATE a.t SET v = v + 1 WHERE id = 1")
    answers += [attempt(reader, (first if CONTROL else query).format(1)) for query in later]
    answers.append(attempt(reader, "COMMIT"))
    if any(str(answer).startswith("40001") for answer in answers):
        return []
    assert all(isinstance(answer, list) for answer in answers), answers
    return [rows[0][0] for rows in answers[:-1]]


seen = [values_around_an_update(ALONE, JOINED), values_around_an_update(JOINED, ALONE, JOINED)]

reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
first = attempt(reader, JOINED.format(2))
writer.execute("UPDATE a.t SET v = v + CASE id WHEN 2 THEN -10 ELSE 10 END WHERE id IN (2, 3)")
second = attempt(reader, (JOINED if CONTROL else ALONE).format(3))
if not isinstance(second, str):
    attempt(reader, f"INSERT INTO b.t VALUES (9, {first[0][0] + second[0][0]})")
attempt(reader, "COMMIT")
total = attempt(writer, "SELECT v FROM b.t WHERE id = 9")
verdict(
    all(len(set(values)) <= 1 for values in seen) and total in ([], [(100,)]),
    f"blocks that committed read {seen}; the stored total is {total}",
)
