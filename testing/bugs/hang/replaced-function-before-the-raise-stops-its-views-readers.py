"""Until the version is raised, replacing a function or plain view stops all reads of the materialized views over it, until they are filled again.

Promise: P162 (the statement "returns once they have switched"), P39, P124. docs/operations/upgrading.md: "New nodes behave as the old ones did".
  docs/guides/changing-views.md: the new definition is built "beside the old one".
Steps: start a cluster of 0.4.0 with this release, which keeps its version. Replace a function by one with which its view takes long to fill.
  Read the view meanwhile. The control stays on 0.4.0.
Expected: the old rows at once, as on 0.4.0 and at version 6. Got: the statement returns at once, and reads wait for the whole fill. A regression.
Cause: a commit with other changes switches to its definitions filled or not, at any version, but PreparedViews.fill fills them ahead only from 6 on.
"""

import os
import threading
import time

from harness import Cluster, attempt, release, verdict

SCORE = "CREATE OR REPLACE FUNCTION score(n int) RETURNS int LANGUAGE sql IMMUTABLE RETURN "

cluster = Cluster("--sources", "s", "--workers", "1", memory_mb=3500, launcher=release("c3e0c946"))
if not os.environ.get("BUG_CONTROL"):
    cluster.down()
    cluster.launcher = "./freshet"
    cluster.up()
db, reader = cluster.connect(), cluster.connect(2)
db.execute("CREATE TABLE s.t (n int PRIMARY KEY)")
db.execute("INSERT INTO s.t SELECT generate_series(1, 200000)")
db.execute(SCORE + "1")
db.execute("CREATE MATERIALIZED VIEW total AS SELECT sum(score(n)) FROM s.t")
before = attempt(reader, "TABLE total")

slow = SCORE + "ascii(md5(repeat(n::text, 15000)))"
replacement = threading.Thread(target=attempt, args=(db, slow), daemon=True)
replacement.start()
time.sleep(3)
state = "was waiting" if replacement.is_alive() else "had returned"
reader.execute("SET statement_timeout = '8s'")
during = attempt(reader, "TABLE total")
verdict(not isinstance(during, str), f"the view had {before}; the replacement {state}, and a read gave {during}")
