"""Promises 2 and 6: a view equals a recomputation, and that is an answer that PostgreSQL could give.

Steps: a view sums each sale's last month, with RANGE interval '1 month' PRECEDING. There are 19 sales on the afternoon
of 28 March, one at 08:00 on 29 March and one at 11:00 on 28 February. Then a sale of 100 is added at 10:00 on 28 February.
Expected: the view and a SELECT of its query agree with PostgreSQL, which has 20 for the sale of 29 March (or the form is refused).
Got: the SELECT has 121, and the view 21 for as long as that row stays.
"""

from harness import Cluster, Postgres, attempt, verdict

QUERY = "SELECT id, sum(amount) OVER (ORDER BY at RANGE interval '1 month' PRECEDING) AS total FROM a.sales"
up = Postgres().connect()
up.execute("CREATE SCHEMA a")
db = Cluster("--sources", "a", "--workers", "2").connect()
for side in (db, up):
    side.execute("CREATE TABLE a.sales (id int PRIMARY KEY, at timestamp, amount int)")
    side.execute(
        "INSERT INTO a.sales SELECT g, timestamp '2025-03-28 12:00' + g * interval '10 minutes', 1 FROM generate_series(1, 19) g"
    )
    side.execute("INSERT INTO a.sales VALUES (20, '2025-03-29 08:00', 1), (30, '2025-02-28 11:00', 1)")
made = attempt(db, f"CREATE MATERIALIZED VIEW rolling AS {QUERY}")
if made and made.startswith("0A000"):
    verdict(str(attempt(db, QUERY)).startswith("0A000"), made)


def read(query):
    db.execute(f"SET freshet.min_frontier = '{db.execute('SHOW freshet.last_commit').fetchone()[0]}'")
    return dict(db.execute(query).fetchall())


read("SELECT * FROM rolling")
for side in (db, up):
    side.execute("INSERT INTO a.sales VALUES (0, '2025-02-28 10:00', 100)")
view, once, expected = read("SELECT * FROM rolling"), read(QUERY), dict(up.execute(QUERY).fetchall())
verdict(
    view == once == expected,
    f"for the sale of 29 March the view has {view[20]}, a SELECT of its query {once[20]}, and PostgreSQL {expected[20]}",
)
