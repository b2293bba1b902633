"""A grouped view with a function under CASE ends its worker at every start, and the same SELECT gives XX000.

Promise: P141, P18 and P84.
Steps: SELECT CASE WHEN zone IS NOT NULL THEN name_of(next_to(zone)) END FROM a.t GROUP BY zone, where name_of looks a row up.
    It is run by itself, and then as a materialized view. The control tests zone > 0.
Expected: two names from each. Got: XX000, and a view that is accepted and never fills, as each worker that takes it ends with status 70
    ("no overload of $unwritten matches"). 0.4.0 answers both rightly. A simple CASE, an IN list and nullif do the same as IS NOT NULL.
Cause: Grouping.asWritten calls Guards.restored while the expression still has the marks of Unwritten. The marked condition is copied into
    a subquery's guard, where nothing takes the mark off. That happens once any call in the expression has been bound again.
"""

import os

from harness import Cluster, attempt, verdict

test = "zone > 0" if os.environ.get("BUG_CONTROL") else "zone IS NOT NULL"
query = f"SELECT CASE WHEN {test} THEN name_of(next_to(zone)) END AS name FROM a.t GROUP BY zone"
cluster = Cluster("--sources", "a", "--workers", "2", memory_mb=4000)
db = cluster.connect(options="-c statement_timeout=20s")
db.execute("""
CREATE TABLE a.t (id int PRIMARY KEY, zone int);
CREATE TABLE a.zones (id int PRIMARY KEY, name text);
CREATE FUNCTION next_to(x int) RETURNS int IMMUTABLE RETURN x + 1;
CREATE FUNCTION name_of(x int) RETURNS text STABLE LANGUAGE sql AS 'SELECT name FROM a.zones WHERE id = x'""")
db.execute("INSERT INTO a.t VALUES (1, 1), (2, 1), (3, 2); INSERT INTO a.zones VALUES (2, 'east'), (3, 'west')")
alone = attempt(db, f"{query} ORDER BY 1")
made = attempt(db, f"CREATE MATERIALIZED VIEW v AS {query}")
stored = made or attempt(db, "SELECT name FROM v ORDER BY 1")
ended = cluster.logs_with("ended with status")
verdict(
    alone == stored == [("east",), ("west",)] and not ended,
    f"the SELECT gave {alone}, the view gave {stored}, and these nodes ended: {ended}",
)
