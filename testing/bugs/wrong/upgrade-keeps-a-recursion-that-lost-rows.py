"""A recursive view in which 0.4.1 has lost rows must have them again after the upgrade, with no write.

Promise: P10.
Steps: under 0.4.1, move a subtree as in recursion-loses-rows-when-a-subtree-moves. Upgrade. A subscriber
  resumes from the damaged frontier.
Expected: the view has all 20,000 rows, and the subscriber is sent the missing ones or is refused.
"""

import time

from harness import Cluster, attempt, release, until, verdict

ROWS = 20_000
cluster = Cluster("--sources", "a", "--workers", "2", memory_mb=5000, launcher=release("1f468dc9"))
db = cluster.connect()
db.execute("CREATE TABLE a.folders (id bigint PRIMARY KEY, parent bigint NOT NULL)")
db.execute(f"INSERT INTO a.folders SELECT i, i / 2 FROM generate_series(1, {ROWS}) i")
db.execute("""CREATE MATERIALIZED VIEW seen AS WITH RECURSIVE r (id) AS (SELECT id FROM a.folders WHERE parent = 0
    UNION SELECT f.id FROM a.folders f JOIN r ON f.parent = r.id) TABLE r""")
db.execute("TABLE seen")
db.execute("UPDATE a.folders SET parent = 3 WHERE id = 2")
db.execute(f"SET freshet.min_frontier = '{db.info.parameter_status('freshet.last_commit')}'")
missing = set(range(1, ROWS + 1)) - {row[0] for row in db.execute("TABLE seen")}
frontier = db.info.parameter_status("freshet.frontier")
assert missing, "0.4.1 lost no rows"

cluster.upgrade()
db = cluster.connect(options="-c statement_timeout=20s")
whole = until(lambda: attempt(db, "SELECT count(*) FROM seen") == [(ROWS,)], 60)
figure = f"0.4.1 lost {len(missing)} rows, and now the view has {attempt(db, 'SELECT count(*) FROM seen')}"

db.execute("BEGIN")
answer = attempt(db, f"DECLARE c CURSOR FOR SUBSCRIBE seen AFTER '{frontier}'")
deadline = time.monotonic() + 10
while missing and isinstance(answer, list) and time.monotonic() < deadline:
    answer = attempt(db, "FETCH 1000 FROM c")
    missing -= {row[-1] for row in answer} if isinstance(answer, list) else set()
told = not missing or str(answer).startswith("72000")
verdict(whole and told, f"{figure}; the subscriber lacks {len(missing)}, and last got {str(answer)[:150]}")
