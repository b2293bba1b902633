"""When rows of a few megabytes expire together, each voter of their source ends as soon as it leads, over and over.

Promises: P54, "No client or data makes a node die of memory"; P55, "Whatever a cluster has accepted, it can start again with"; P234, 16 MiB
  in a table's row; and docs/guides/expiry.md, a row "goes in an ordinary small commit".
Steps: default settings, one client and no fault. A table has 40 documents of 4 MB that are two days old, and gets a rule of one day. The
  control deletes the same rows of another table by a DELETE.
Expected: the rows go, and no node ends.
Got: no row goes. Every leader ends within seconds, and again after each restart: with OutOfMemoryError on a small heap, and with
  "IllegalStateException: a command is too big" on a big one.
Cause (read, and the trace seen): `TableExpiry.next` looks at its room only after `cursor.take(16)`, which gives at least 16 keys and up to a
  leaf's more. `Committer.commitOwn` then logs all those old rows as one entry.
"""

import time

from harness import Cluster, attempt, until, verdict

ROWS = 40
cluster = Cluster("--sources", "s", "--workers", "2")
db = cluster.connect()


def write(sql):
    """On a crowded machine a big row can cost an election, so each write is one that can be repeated."""
    assert until(lambda: attempt(db, sql) == [], 60), sql


def load(table):
    db.execute(f"CREATE TABLE {table} (id int PRIMARY KEY, at timestamptz, doc text)")
    for id in range(ROWS):
        row = f"{id}, now() - interval '2 days', repeat(md5('{id}'), 131072)"
        write(f"INSERT INTO {table} VALUES ({row}) ON CONFLICT DO NOTHING")


def ends():
    return {log.stem: log.read_text().count("The node ended") for log in sorted(cluster.dir.glob("logs/s-?.log"))}


load("s.control")
write("DELETE FROM s.control WHERE at < now() - interval '1 day'")
load("s.documents")
time.sleep(3)
assert not any(ends().values()), "the control failed"

write("ALTER TABLE s.documents SET (expire_by = at, expire_after = '1 day')")
db.execute("SET statement_timeout = '5s'")
COUNT = "SELECT count(*) FROM s.documents"
until(lambda: sum(ends().values()) >= 5 or attempt(db, COUNT) == [(0,)], 90)
left = attempt(db, COUNT)
verdict(not any(ends().values()) and left == [(0,)], f"times that each voter ended: {ends()}; rows left: {left}")
