"""Promises 5 and 6, and docs/reference/sql.md ("to guard an expression that can fail, put the CASE right around it").

A CASE computes a branch for every row of a batch as soon as one row takes it. What the other rows would give is
thrown away, but the limit on a batch's values is not an error of one row, so it is not.

Steps: a view draws a bar for small numbers, CASE WHEN n <= 50 THEN repeat('#', n) ELSE 'too long' END. Insert 1,000
rows, of which a tenth are 5 and the others a million.
Expected: as in PostgreSQL, 1,000 rows with two different values of at most 8 letters, from the view and from a SELECT.
Got: the SELECT fails with 54000. The view stands still for as long as those rows stay, and a read that waits for the insert never returns.
"""

from harness import Cluster, attempt, verdict

BAR = "CASE WHEN n <= 50 THEN repeat('#', n) ELSE 'too long' END"
db = Cluster("--sources", "a", "--workers", "2").connect()
db.execute("CREATE TABLE a.counts (id int PRIMARY KEY, n int)")
db.execute(f"CREATE MATERIALIZED VIEW bars AS SELECT id, {BAR} AS bar FROM a.counts")
db.execute("SELECT * FROM bars")
db.execute(
    "INSERT INTO a.counts SELECT g, CASE WHEN mod(g, 10) = 0 THEN 5 ELSE 1000000 END FROM generate_series(1, 1000) g"
)
db.execute(
    f"SET freshet.min_frontier = '{db.execute('SHOW freshet.last_commit').fetchone()[0]}'; SET statement_timeout = '45s'"
)
once = attempt(db, f"SELECT count(*), count(DISTINCT {BAR}) FROM a.counts")
view = attempt(db, "SELECT count(*), count(DISTINCT bar) FROM bars")
waits = attempt(db, "SELECT waiting_for FROM freshet.views WHERE name = 'bars'")
verdict(
    once == view == [(1000, 2)],
    f"PostgreSQL gives (1000, 2). The SELECT gives {once}, and the view {view}, waiting for {waits}",
)
