"""An open transaction that has locked one table of a followed PostgreSQL can hold up the views of all its other tables.

Promise: an open transaction in PostgreSQL delays no view of other commits.
Steps: BEGIN, LOCK a table and UPDATE 50,000 of its rows. Leave that open, and commit a row to another table. Try a few values.
Expected: the other table's view shows the row.
Got: it stood still until the job ended, while the source said `streaming` and gave no reason. `keep_pace()` waited for its timeout.
"""

from harness import Cluster, Postgres, attempt, until, verdict

cluster, postgres = Cluster(), Postgres()
session, other, job = cluster.connect(), postgres.connect(), postgres.connect()
other.execute("CREATE TABLE t (id int PRIMARY KEY, v int); CREATE TABLE u (id int PRIMARY KEY)")
other.execute("INSERT INTO t SELECT generate_series(1, 400000), 0; CREATE PUBLICATION f FOR TABLE t, u")
session.execute(f"CREATE SOURCE p FROM POSTGRES (primary '{postgres.url}', publication 'f')")
session.execute("CREATE MATERIALIZED VIEW others AS SELECT count(*) FROM p.u")
assert session.execute("SELECT * FROM others").fetchall() == [(0,)]
for turn, rows in enumerate([50, 50_000, 50_000, 50_000], 1):
    job.execute(f"BEGIN; LOCK t; UPDATE t SET v = v + 1 WHERE id < {rows}")
    other.execute(f"SELECT pg_sleep(2); INSERT INTO u VALUES ({turn})")
    if not until(lambda turn=turn: attempt(session, "SELECT * FROM others") == [(turn,)], 20):
        verdict(False, attempt(session, "SELECT name, waiting_for FROM freshet.views"))
    job.execute("COMMIT")
verdict(True, "the view had each row while the job was open")
