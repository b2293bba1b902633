"""A plain view whose filter calls pg_has_role gives status 500 over HTTP.

Promise (P168): a plain view that only picks rows and columns of one materialized view can be subscribed to and read over HTTP.
Steps: a view shows each role the rows of its groups. A member reads it, and follows its changes, over HTTP.
Expected: its group's row. Got: 0A000, with status 500.
Cause: the catalog's functions asked the session's transaction for the catalog, and a request has none.
"""

import base64
import urllib.error
import urllib.request

from harness import Cluster, verdict

cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=4000)
cluster.connect().execute("""
    CREATE ROLE north; CREATE ROLE south; CREATE USER ann PASSWORD 'secret'; GRANT north TO ann;
    CREATE TABLE a.t (team text PRIMARY KEY); INSERT INTO a.t VALUES ('north'), ('south');
    CREATE MATERIALIZED VIEW teams AS TABLE a.t;
    CREATE VIEW mine AS SELECT team FROM teams WHERE pg_has_role(team, 'member'); GRANT SELECT ON mine TO ann""")


def first_rows(path):
    login = {"Authorization": "Basic " + base64.b64encode(b"ann:secret").decode()}
    request = urllib.request.Request(f"http://127.0.0.1:{cluster.sql_port(1) + 1}/views/{path}", headers=login)
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=60) as response:
            return next(line for line in response if b'"frontier"' in line).decode().strip()
    except urllib.error.HTTPError as error:
        return f"{error.code} {error.read().decode().strip()}"


answers = [first_rows("mine"), first_rows("mine/changes")]
verdict(all("north" in answer and "south" not in answer for answer in answers), f"it gave {answers}")
