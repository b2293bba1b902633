"""The first rows of a join with a rollup show NULL in place of the totals of its NULL group.

Promises: P10, a view equals a recomputation; P71; P410, "A rollup's groups are those of GROUP BY, NULL keys included".
Steps: one client and no fault. Pings of trucks 1 and NULL expire into totals. Trips are joined to those by IS NOT DISTINCT FROM, with
  ORDER BY and LIMIT, in a view and in a SELECT. The control has no LIMIT.
Expected: the trips without a truck have the 2 pings without one.
Got: in the view they have NULL, even in an inner join. The SELECT is right.
Cause (read): `LateParents` fetches a parent's columns after the LIMIT, by "its table's primary key, which is never NULL". A rollup's may be.
"""

from harness import Cluster, attempt, until, verdict

cluster = Cluster("--sources", "s", "--workers", "2", memory_mb=2500)
db = cluster.connect()
db.execute("""
    CREATE TABLE s.pings (id int PRIMARY KEY, truck int, at timestamp) WITH (expire_by = at, expire_after = '1 day');
    CREATE TABLE s.totals ON EXPIRY AS SELECT truck, count(*) AS n FROM s.pings GROUP BY 1;
    CREATE TABLE s.trips (id int PRIMARY KEY, truck int)""")
db.execute("INSERT INTO s.trips VALUES (1, 1), (2, NULL), (3, NULL)")
db.execute("INSERT INTO s.pings VALUES (1, 1, '2020-01-01'), (2, NULL, '2020-01-01'), (3, NULL, '2020-01-01')")
assert until(lambda: attempt(db, "SELECT count(*) FROM s.totals") == [(2,)], 30), "nothing expired"

JOIN = "SELECT t.id, r.n FROM s.trips t JOIN s.totals r ON r.truck IS NOT DISTINCT FROM t.truck ORDER BY t.id"
RIGHT = [(1, 1), (2, 2), (3, 2)]


def answers(view, query):
    db.execute(f"CREATE MATERIALIZED VIEW {view} AS {query}")
    return db.execute(f"TABLE {view} ORDER BY id").fetchall(), db.execute(query).fetchall()


assert answers("control", JOIN) == (RIGHT, RIGHT), "the control failed"
got = answers("first_ten", f"{JOIN} LIMIT 10")
verdict(got == (RIGHT, RIGHT), "the view has {} and the SELECT gives {}".format(*got))
