"""`freshet go-on` lets two restarted capture nodes go on without the third.

Promise: docs/operations/faults.md: when a voter restarts while another of its group is away, "`freshet go-on` overrides that".
Steps: follow a PostgreSQL table; capture-3 is down, and capture-1 restarts; `status` says "waiting to hear from capture-3";
`go-on --without capture-3`.
Expected: the source goes on, as a built-in source, a store and the controller do.
Got: "the link to capture-1 closed", every time, and the views stand still until capture-3 is back or replaced.
"""

from harness import Cluster, Postgres, attempt, follow, until, verdict

pg = Postgres()
up = pg.connect()
up.execute("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1); CREATE PUBLICATION p FOR TABLE t")
cluster = Cluster("--sources", "", "--workers", "2")
db = cluster.connect()
follow(db, "shop", pg)
db.execute("CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM shop.t")
assert attempt(db, "SELECT * FROM v") == [(1,)]
for name in ("capture-3", "capture-1"):
    cluster.kill(cluster.nodes(name=name)[0])
cluster.freshet("start", "capture-1")
assert until(lambda: "waiting to hear from capture-3" in cluster.nodes(name="capture-1")[0]["detail"], 30)
go_on = cluster.freshet("go-on", "--without", "capture-3", check=False)
up.execute("INSERT INTO t VALUES (2)")
goes_on = until(lambda: attempt(db, "SELECT * FROM v") == [(2,)], 20)
verdict(
    goes_on,
    f"go-on said {(go_on.stdout + go_on.stderr).strip()!r}; the view has {attempt(db, 'SELECT * FROM v')}, and PostgreSQL has 2",
)
