"""START deletes or overwrites a user's rows, if 0.4.0 had stopped the sink.

Promise: P120, "A sink refuses a table or topic with data that no sink wrote."
Steps: 0.4.0 stops three sinks. The user empties their tables and fills them with rows of their own, in two of them under the view's key.
  The cluster is upgraded, and the sinks are started.
Expected: the rows stay. Got: those of the tables that were emptied by DELETE are replaced by the view's.
Cause: 0.4.0 releases no target, so TableSurvey takes the table to be held still, and mends it.
"""

import time

from harness import Cluster, Postgres, attempt, release, until, verdict

TABLES = {"other_key": ("DELETE FROM", 42), "same_key": ("DELETE FROM", 1), "truncated": ("TRUNCATE", 1)}
server = Postgres()
cluster = Cluster("--sources", "s", "--workers", "1", memory_mb=4000, launcher=release("c3e0c946"))
target, db = server.connect(), cluster.connect()
db.execute("CREATE TABLE s.t (id int PRIMARY KEY, note text); INSERT INTO s.t VALUES (1, 'a'), (2, 'b')")
db.execute("CREATE MATERIALIZED VIEW v AS TABLE s.t")
for name in TABLES:
    db.execute(f"CREATE SINK {name} FROM v INTO POSTGRES (url '{server.url}', table '{name}', key (id))")
    assert until(lambda name=name: len(attempt(target, f"TABLE {name}")) == 2, 60), "the first load never came"
    db.execute(f"ALTER SINK {name} STOP")
sessions = "SELECT count(*) FROM pg_stat_activity WHERE application_name LIKE 'freshet sink%'"
assert until(lambda: attempt(target, sessions) == [(0,)], 60), "a stopped sink stays connected"
for name, (emptying, key) in TABLES.items():
    target.execute(f"{emptying} {name}; INSERT INTO {name} VALUES ({key}, 'mine')")
cluster.upgrade()
db = cluster.connect()
answers = {name: attempt(db, f"ALTER SINK {name} START") for name in TABLES}
time.sleep(15)
rows = {name: attempt(target, f"SELECT note FROM {name}") for name in TABLES}
verdict(all(kept == [("mine",)] for kept in rows.values()), f"the tables have {rows}, and START gave {answers}")
