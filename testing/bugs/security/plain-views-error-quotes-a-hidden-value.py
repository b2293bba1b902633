"""A plain view's own condition fails on a row that it hides, and the error gives that row's value to any reader.

Promise: P103, "a reader learns nothing of hidden rows from its own conditions or from an error".
Steps: a plain view shows the loads of a person's depots whose code is a positive number. A load of another depot has a code that is no
number. Ana reads the view by every route. The control is the view's owner, who may read that load.
Expected: her rows, or an error without the code. Got: invalid input syntax for type integer: "secret".
Cause (read): only a materialized view's errors were concealed.
"""

import base64
import http.client
import json

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "s", "--workers", "1", memory_mb=3500)
db = cluster.connect()
db.execute("""
    CREATE TABLE s.loads (id int PRIMARY KEY, depot int, code text);
    CREATE TABLE s.staff (login text PRIMARY KEY, depot int);
    CREATE TABLE s.notes (id int PRIMARY KEY);
    INSERT INTO s.loads VALUES (1, 1, '7'), (2, 2, 'secret');
    INSERT INTO s.staff VALUES ('ana', 1);
    INSERT INTO s.notes VALUES (2)""")
db.execute("CREATE MATERIALIZED VIEW loads AS TABLE s.loads")
MINE = "depot IN (SELECT depot FROM s.staff WHERE login = current_user)"
db.execute(f"""
    CREATE VIEW mine AS SELECT id FROM loads WHERE {MINE} AND code::int > 0;
    CREATE VIEW stored AS SELECT id FROM s.loads WHERE {MINE} AND code::int > 0;
    CREATE VIEW numbered AS SELECT id FROM loads WHERE code::int > 0;
    CREATE USER ana PASSWORD 'x';
    GRANT SELECT ON mine, stored, numbered TO ana;
    GRANT ALL ON s.notes TO ana""")
assert "secret" in attempt(db, "TABLE numbered"), "the control's error has no value"


def by_sql(statement):
    return str(attempt(cluster.connect(user="ana", password="x", options="-c statement_timeout=10s"), statement))


def by_http(path, body=None):
    link = http.client.HTTPConnection("127.0.0.1", cluster.port + 1, timeout=30)
    login = {"Authorization": "Basic " + base64.b64encode(b"ana:x").decode()}
    link.request("POST" if body else "GET", path, body and json.dumps(body), login)
    return next((line.decode() for line in link.getresponse() if b'"frontier"' in line or b'"code"' in line), "")


got = {
    statement: by_sql(statement)
    for statement in (
        "TABLE mine",
        "TABLE stored",
        "SELECT count(*) FROM numbered",
        "SELECT (SELECT max(id) FROM stored)",
        "BEGIN; DECLARE c CURSOR FOR TABLE numbered; FETCH ALL FROM c",
        "DECLARE c CURSOR FOR SUBSCRIBE numbered; FETCH 9 FROM c",
        "DECLARE c CURSOR FOR SUBSCRIBE (SELECT id FROM numbered ORDER BY id LIMIT 3); FETCH 9 FROM c",
        "INSERT INTO s.notes SELECT id FROM stored",
        "DELETE FROM s.notes WHERE id IN (SELECT id FROM stored)",
        "UPDATE s.notes SET id = (SELECT max(id) FROM stored)",
        "SELECT set_config('app.n', (SELECT max(id) FROM stored)::text, false)",
        "EXPLAIN ANALYZE TABLE stored",
    )
}
got |= {path: by_http(path) for path in ("/views/numbered", "/views/numbered/changes", "/views/mine")}
got["/live"] = by_http("/live", {"queries": {"q": {"sql": "SELECT id FROM numbered"}}})
leaks = [route for route, answer in got.items() if "secret" in answer]
verdict(not leaks, f"{len(leaks)} of {len(got)} routes quoted the hidden value: {leaks}")
