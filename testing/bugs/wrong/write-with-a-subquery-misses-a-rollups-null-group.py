"""An UPDATE or DELETE that has a subquery, FROM or USING passes over a rollup's rows whose key has a NULL.

Promises: P71, an answer is one that PostgreSQL could give; P410, "A rollup's groups are those of GROUP BY, NULL keys included"; and
  docs/guides/expiry.md, "its primary key, which may have NULLs. In a built-in source you can write to it".
Steps: one client and no fault. Pings of trucks 1, 2 and NULL expire into daily totals. An UPDATE and a DELETE then choose the day by a
  subquery. The control names the same day by a constant.
Expected: each changes three rows.
Got: each is acknowledged with a count of 2, and the row of truck NULL stays as it was. A job that moves totals elsewhere counts it twice.
Cause (read): such a write is a query for the rows' keys, and then one write for each `WHERE key = $n`, which is never true of NULL.
"""

from harness import Cluster, attempt, until, verdict

cluster = Cluster("--sources", "s", "--workers", "2", memory_mb=2500)
db = cluster.connect()
db.execute("""
    CREATE TABLE s.pings (id int PRIMARY KEY, truck int, at timestamp) WITH (expire_by = at, expire_after = '1 day');
    CREATE TABLE s.totals ON EXPIRY AS SELECT truck, at::date AS day, count(*) AS n FROM s.pings GROUP BY 1, 2;
    CREATE TABLE s.closed (day date PRIMARY KEY)""")
db.execute("INSERT INTO s.closed VALUES ('2020-01-01')")
db.execute("INSERT INTO s.pings VALUES (1, 1, '2020-01-01'), (2, 2, '2020-01-01'), (3, NULL, '2020-01-01')")
assert until(lambda: attempt(db, "SELECT count(*) FROM s.totals") == [(3,)], 30), "nothing expired"


def counts(where):
    """The rows that are updated, deleted and left."""
    with db.transaction(force_rollback=True):
        updated = db.execute(f"UPDATE s.totals SET n = n + 10 WHERE {where}").rowcount
        deleted = db.execute(f"DELETE FROM s.totals WHERE {where}").rowcount
        return updated, deleted, db.execute("SELECT truck, n FROM s.totals").fetchall()


assert counts("day = '2020-01-01'") == (3, 3, []), "the control failed"
got = counts("day IN (SELECT day FROM s.closed)")
verdict(got == (3, 3, []), "of 3 rows, {} were updated and {} deleted, and {} is left".format(*got))
