"""A row that passes the limit of 16 MB one column at a time is kept whole, and all three capture nodes die of memory, again at every start.

Promise: docs/reference/postgres-sources.md, "A row may take 16 MB. A value that makes it bigger ... fails only the views that read its column"; promise 7.
Steps: one row, with 12 text columns. Give each a value of 15 MB, in an UPDATE of its own, which sends the others as unchanged. The view reads only a counter.
Expected: the view follows, and no node dies.
Got: the limit counts only the values that were sent, so the stored row grows without bound. Every PostgreSQL source of the cluster stops.
"""

from harness import Cluster, Postgres, attempt, follow, until, verdict

COLUMNS = 12
pg = Postgres()
up = pg.connect()
up.execute(
    f"CREATE TABLE t (id int PRIMARY KEY, n int, {', '.join(f'c{i} text' for i in range(COLUMNS))}); INSERT INTO t (id, n) VALUES (1, 0)"
)
up.execute("CREATE PUBLICATION p FOR TABLE t")
cluster = Cluster("--sources", "", "--workers", "2")
db = cluster.connect()
follow(db, "shop", pg)
db.execute("CREATE MATERIALIZED VIEW v AS SELECT sum(n) FROM shop.t")
db.execute("SELECT * FROM v")

for done in range(1, COLUMNS + 1):
    up.execute(f"UPDATE t SET c{done - 1} = repeat('x', 15000000), n = {done}")
    if not (right := until(lambda done=done: attempt(db, "SELECT * FROM v") == [(done,)], 90)):
        break
starved = cluster.logs_with("OutOfMemoryError")
deaths = sum((cluster.dir / "logs" / f"{node}.log").read_text().count("OutOfMemoryError") for node in starved)
verdict(
    right and not starved,
    f"after {done} updates the view has {attempt(db, 'SELECT * FROM v')}; {starved} have died of memory {deaths} times",
)
