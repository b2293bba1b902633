"""A sink stops when two rows trade a unique value, under a foreign key that has nothing against that.

Promise: P189, and P197, by which a sink takes a table that its user has made.
Steps: three tables have a unique column. A partitioned table refers to the first, a NOT VALID key to the second, and a key with
  ON UPDATE CASCADE to the third. Two rows trade values to which no row refers.
Expected: each table follows. Got: each sink waits for good.
Cause: IndexRebuild leaves out an index on which any but a plain foreign key rests.
"""

from harness import Cluster, Postgres, attempt, until, verdict

REFERRERS = {
    "parted": "(n int REFERENCES parted (n)) PARTITION BY LIST (n); CREATE TABLE part PARTITION OF of_parted DEFAULT",
    "unchecked": "(n int); ALTER TABLE of_unchecked ADD FOREIGN KEY (n) REFERENCES unchecked (n) NOT VALID",
    "cascading": "(n int REFERENCES cascading (n) ON UPDATE CASCADE)",
}
server = Postgres()
target = server.connect()
db = Cluster("--sources", "s", "--workers", "1", memory_mb=4000).connect()
db.execute("CREATE TABLE s.t (id int PRIMARY KEY, n int); INSERT INTO s.t VALUES (1, 1), (2, 2), (3, 3)")
db.execute("CREATE MATERIALIZED VIEW v AS TABLE s.t")
for name, referrer in REFERRERS.items():
    target.execute(f"CREATE TABLE {name} (id int PRIMARY KEY, n int UNIQUE); CREATE TABLE of_{name} {referrer}")
    db.execute(f"CREATE SINK {name} FROM v INTO POSTGRES (url '{server.url}', table '{name}', key (id))")
    assert until(lambda name=name: len(attempt(target, f"TABLE {name}")) == 3, 60), "the first load never came"
    target.execute(f"INSERT INTO of_{name} VALUES (3)")
db.execute("UPDATE s.t SET n = 3 - n WHERE id < 3")


def behind():
    return [name for name in REFERRERS if attempt(target, f"SELECT n FROM {name} WHERE id = 1") != [(2,)]]


until(lambda: not behind(), 30)
verdict(not behind(), f"held up: {behind()}")
