"""Two overlapping transactions both commit with the same serial number, though both change rows.

Promise: P114, and "if two open transactions have seen the same number, the later gets 40001".
Steps: a transaction of over eight statements inserts a job and is told its number. Before it commits, another inserts a job,
    moves it to a table of finished jobs under its number, and commits. Then the first commits.
Expected: different numbers, or 40001 for one of them.
Got: both commit with number 1, so a waiting job and a finished one have the same number.
Cause: Numbering.number reads the table's last number, but nothing watches that. A kept workspace is spoiled only by a net change
    of one of its keys (KeptWorkspaces.onChange), and the other transaction leaves none under that key.
"""

import os

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "shop", "--workers", "2", memory_mb=4000)
first, second = cluster.connect(), cluster.connect(2)
first.execute("CREATE TABLE shop.jobs (id bigserial PRIMARY KEY, what text)")
first.execute("CREATE TABLE shop.finished (id bigint PRIMARY KEY, what text)")
first.execute("CREATE TABLE shop.notes (id int PRIMARY KEY)")

first.execute("BEGIN")
for note in range(10):
    first.execute("INSERT INTO shop.notes VALUES (%s)", [note])
(one,) = first.execute("INSERT INTO shop.jobs (what) VALUES ('first') RETURNING id").fetchone()

with second.transaction():
    (other,) = second.execute("INSERT INTO shop.jobs (what) VALUES ('second') RETURNING id").fetchone()
    second.execute("INSERT INTO shop.finished VALUES (%s, 'second')", [other])
    if not os.environ.get("BUG_CONTROL"):
        second.execute("DELETE FROM shop.jobs WHERE id = %s", [other])

commit = attempt(first, "COMMIT")
verdict(
    one != other or "40001" in commit,
    f"the numbers were {one} and {other}, and the later COMMIT gave {commit or 'no error'}",
)
