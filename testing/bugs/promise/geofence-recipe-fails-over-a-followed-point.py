"""A `point` of a PostgreSQL source fits no `point` of a function, a CASE or a built-in table, so the cookbook's `near_depot` can't be made over it.

Promise: "The same views work over tables that you follow in PostgreSQL" (docs/cookbook.md). What Freshet can't answer it refuses with 0A000 (docs/reference/sql.md).
Steps: put the cookbook's depots in PostgreSQL. Make its function km(point, point), and use the followed column as the recipe does, and in two other plain ways.
Control: the same over a built-in table.
Expected: the control's answers, or 0A000.
Got: `42883 function km(point, point) does not exist`, `42804 COALESCE types point cannot be matched`, and
`42804 column "gate" is of type point but expression is of type point`. No message says that `::point` helps.
Cause (read in journal/json-paths-and-shapes.md, "Followed columns stay text"): such a column has an opaque type that is named point. Only the
built-in operators and functions convert it. Calls of users' functions, common types and assignments don't.
"""

from harness import Cluster, Postgres, attempt, follow, verdict

TABLE = "depots (name text PRIMARY KEY, gate point NOT NULL)"
ROW = "depots VALUES ('Rotterdam', '(4.45,51.91)')"
server = Postgres()
server.connect().execute(f"CREATE TABLE {TABLE}; INSERT INTO {ROW}; CREATE PUBLICATION p FOR ALL TABLES")
db = Cluster("--sources", "fleet").connect(options="-c statement_timeout=60s")
follow(db, "shop", server)
db.execute(f"CREATE TABLE fleet.{TABLE}")
db.execute(f"INSERT INTO fleet.{ROW}")
db.execute("CREATE TABLE fleet.positions (truck int PRIMARY KEY, lon float8, lat float8)")
db.execute("INSERT INTO fleet.positions VALUES (1, 4.45, 51.92)")
db.execute("CREATE TABLE fleet.gates (source text PRIMARY KEY, gate point)")
db.execute("""CREATE FUNCTION km(a point, b point) RETURNS float8 LANGUAGE sql IMMUTABLE
    RETURN 2 * 6371 * asin(sqrt(sind((b[1] - a[1]) / 2) ^ 2 + cosd(a[1]) * cosd(b[1]) * sind((b[0] - a[0]) / 2) ^ 2))""")


def answers(source):
    recipe = f"""CREATE MATERIALIZED VIEW near_{source} AS
        SELECT d.name AS depot, p.truck, round(km(d.gate, point(p.lon, p.lat))::numeric, 1) AS km
        FROM fleet.positions p JOIN {source}.depots d ON point(p.lon, p.lat) <-> d.gate < 0.1 AND km(d.gate, point(p.lon, p.lat)) < 5"""
    return [
        attempt(db, recipe) or attempt(db, f"TABLE near_{source}"),
        attempt(db, f"SELECT coalesce(gate, point(0, 0))::text FROM {source}.depots"),
        attempt(db, f"INSERT INTO fleet.gates SELECT '{source}', gate FROM {source}.depots RETURNING gate::text"),
    ]


control, followed = answers("fleet"), answers("shop")
assert all(isinstance(answer, list) and answer for answer in control), f"the control has {control}"
# The recipe itself must work.
wrong = [
    got
    for i, (got, right) in enumerate(zip(followed, control, strict=True))
    if got != right and not (i and got[:5] == "0A000")
]
verdict(not wrong, f"{len(wrong)} of 3 statements fail over the followed table: {wrong}")
