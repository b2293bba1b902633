"""When a PostgreSQL table of a live query's subquery is copied afresh, the stream ends with 42P01, though nothing was dropped.

Promise (docs/reference/live-queries.md): "It ends with 72000 when a view that it reads is replaced, or a table is altered." 42P01 means
"The view was dropped", and clients that follow the manual's rules, such as examples/python/subscribe.py, give up on it.
Steps: subscribe to a plain view whose subquery reads a followed table. In PostgreSQL, widen one of its columns to bigint, or VACUUM FULL it.
The control adds a column.
Expected: 72000 as in the control, or the stream goes on. Got: 42P01, "a table that this live query reads has been dropped".
Cause (read): TableTrack.whyGone looks the table up by its id. A copy has a new id, and the same Upstream.relation.
"""

import psycopg
from harness import Cluster, Postgres, attempt, follow, until, verdict

server = Postgres()
upstream = server.connect()
upstream.execute("""
    CREATE TABLE staff (person int PRIMARY KEY, depot int, badge int);
    INSERT INTO staff VALUES (1, 7, 1);
    CREATE PUBLICATION p FOR ALL TABLES""")
cluster = Cluster("--sources", "s", "--workers", "1", memory_mb=4500)
admin = cluster.connect()
follow(admin, "hr", server)
assert until(lambda: attempt(admin, "SELECT count(*) FROM hr.staff") == [(1,)], 60), "no snapshot"
admin.execute("CREATE TABLE s.loads (id int PRIMARY KEY, depot int)")
admin.execute("INSERT INTO s.loads SELECT g, g FROM generate_series(7, 20) g")
admin.execute("CREATE MATERIALIZED VIEW loads AS TABLE s.loads")
admin.execute(
    "CREATE VIEW my_loads AS SELECT * FROM loads WHERE depot IN (SELECT depot FROM hr.staff WHERE person = 1)"
)


def end_after(statement):
    """The SQLSTATE that ends the stream, or None if it shows the next change of the table."""
    depot = upstream.execute("SELECT depot FROM staff").fetchone()[0]
    assert until(lambda: attempt(admin, "SELECT depot FROM my_loads") == [(depot,)], 60), "the table is not followed"
    with cluster.connect() as db:
        db.execute("DECLARE c CURSOR FOR SUBSCRIBE my_loads")
        db.execute("FETCH 100 FROM c")
        upstream.execute(statement)
        upstream.execute("UPDATE staff SET depot = depot + 1")
        try:
            for _ in range(40):
                if any(line[3] == depot + 1 for line in db.execute("FETCH 100 FROM c")):
                    return None
        except psycopg.Error as error:
            return error.sqlstate
    return "nothing for 40 s"


control = end_after("ALTER TABLE staff ADD shift int")
assert control in ("72000", None), f"the control fails: {control}"
ends = {sql: end_after(sql) for sql in ("ALTER TABLE staff ALTER badge TYPE bigint", "VACUUM FULL staff")}
verdict(all(end in ("72000", None) for end in ends.values()), f"the streams ended with {ends}")
