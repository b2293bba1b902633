"""After a swap, or a plain view's replacement, a new subscription's own frontier can't be resumed until a source has had a write.

Promise (P32): AFTER resumes through any gateway. 72000 means that the frontier was too old, or stood for other rows.
Steps: swap two views. Subscribe to the name, and then subscribe AFTER the frontier that this gave. The control writes a row first.
Expected: it resumes. Got: 72000, so on a quiet source each reconnection loads the view again. No row is wrong.
Cause: both views may have shown that frontier under the name, and nothing in it says which one the client had.
"""

import os

from harness import Cluster, attempt, verdict

db = Cluster("--sources", "a", "--workers", "1", memory_mb=4000).connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY); INSERT INTO a.t VALUES (1)")
db.execute("CREATE MATERIALIZED VIEW live AS TABLE a.t; CREATE MATERIALIZED VIEW next AS SELECT -id AS id FROM a.t")
db.execute("SELECT FROM live, next")
db.execute("ALTER TABLE live RENAME TO old; ALTER TABLE next RENAME TO live")
if os.environ.get("BUG_CONTROL"):
    db.execute("INSERT INTO a.t VALUES (2)")
    db.execute("REFRESH MATERIALIZED VIEW live")
db.execute("DECLARE fresh CURSOR FOR SUBSCRIBE live")
frontier = db.execute("FETCH 100 FROM fresh").fetchall()[-1][0]
answer = attempt(db, f"DECLARE resumed CURSOR FOR SUBSCRIBE live AFTER '{frontier}'")
verdict(answer == [], f"resuming from {frontier} gave {answer or 'no error'}")
