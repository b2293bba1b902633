"""On nearly full disks, a DELETE of far fewer than 2,048 rows is refused, and a long row can't be deleted at all.

docs/reference/limits.md: "While most of a source's disks are nearly full, writes get 53100, but DROP TABLE, and a DELETE of up to 2,048 rows, still work."

Steps: 1,000 rows of 1 kB, and one of 600 kB. Restart with a reserve that is larger than the disk, so that it counts as nearly full. Delete them.
Expected: both DELETEs work.
Got: both get 53100, because the exception also needs the deleted rows to be small in bytes.
"""

from harness import Cluster, attempt, until, verdict

cluster = Cluster("--sources", "a")
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY, body text)")
db.execute(
    "INSERT INTO a.t SELECT i, repeat('x', CASE i WHEN 0 THEN 600000 ELSE 1000 END) FROM generate_series(0, 1000) i"
)
cluster.down()
cluster.up("--set", "consensus.disk_reserve_bytes=1000TB")
db = cluster.connect()
assert until(lambda: str(attempt(db, "UPDATE a.t SET body = body || 'y' WHERE id = 1")).startswith("53100"), 30), (
    "the disks never counted as full"
)

one = attempt(db, "DELETE FROM a.t WHERE id = 0")
thousand = attempt(db, "DELETE FROM a.t WHERE id > 0")
verdict(
    one == [] and thousand == [], f"deleting one row got {one or 'through'}; deleting 1,000 got {thousand or 'through'}"
)
