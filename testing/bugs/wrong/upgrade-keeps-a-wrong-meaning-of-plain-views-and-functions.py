"""The views that 0.4.0 computed wrongly through plain views and functions must be right after an upgrade.

Promise: P71 and P94.
Steps: 0.4.0 makes views over a sorted plain view, a function's collated text, a function in a ROLLUP, and a parameter with a table's name.
    One more view reads one of those. The cluster is restarted with this build.
Expected: PostgreSQL's rows. Got, from a build without the fixes: the same wrong rows as before.
"""

from harness import Cluster, Postgres, attempt, release, until, verdict

DEFINITIONS = """
CREATE TABLE a.t (id int PRIMARY KEY, name text COLLATE "en-x-icu");
CREATE VIEW board AS SELECT id FROM a.t ORDER BY id DESC;
CREATE VIEW podium AS SELECT id FROM board LIMIT 1;
CREATE FUNCTION name_of(who int) RETURNS text LANGUAGE sql AS 'SELECT name FROM a.t WHERE id = who';
CREATE VIEW names AS SELECT id, name_of(id) AS name FROM a.t;
CREATE FUNCTION fee(flat int, kg int) RETURNS int RETURN flat;
CREATE FUNCTION as_json(t int) RETURNS jsonb LANGUAGE sql AS 'SELECT to_jsonb(t) FROM a.t WHERE id = $1'"""
VIEWS = {
    "best": "TABLE podium",
    "named": "TABLE names",
    "last_name": "SELECT max(name) FROM named",
    "subtotals": "SELECT id, fee(id, 1) FROM a.t GROUP BY ROLLUP (id, fee(id, 1))",
    "documents": "SELECT as_json(id) FROM a.t",
}

server = Postgres().connect()
server.execute("CREATE SCHEMA a")
cluster = Cluster("--sources", "a", "--workers", "2", memory_mb=4000, launcher=release("c3e0c946"))
for connection in server, cluster.connect():
    connection.execute(DEFINITIONS)
    connection.execute("INSERT INTO a.t VALUES (1, 'Ann'), (2, 'bob'), (3, 'Cy')")
    for view, query in VIEWS.items():
        connection.execute(f"CREATE MATERIALIZED VIEW {view} AS {query}")
        connection.execute(f"TABLE {view}")
cluster.upgrade()
db = cluster.connect(options="-c statement_timeout=20s")


def differing():
    reads = [f"SELECT to_jsonb(v)::text FROM {view} v ORDER BY 1" for view in VIEWS] + ["SELECT max(name) FROM names"]
    return {read: got for read in reads if (got := attempt(db, read)) != attempt(server, read)}


verdict(until(lambda: not differing(), 60), f"these differ from PostgreSQL: {differing()}")
