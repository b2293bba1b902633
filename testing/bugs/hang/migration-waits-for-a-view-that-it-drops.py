"""A transaction that drops a stalled view and replaces that view's input waits for the dropped view to fill. Release 0.4.0 committed it at once.

Promise: a view is not held up by a source that it doesn't read; DDL and replacements may share a transaction (docs/guides/changing-views.md).
Steps: view `joined` reads view `v` and source b, whose voters are paused. One transaction drops `joined` and replaces `v`, which reads only source a.
    The control drops `joined` in a transaction of its own.
Expected: it commits, since nothing that is left reads b.
Got: it waits for as long as b is away.
Cause: PreparedViews.fill asks for the replacements in the committed catalog, without the transaction's drops. So Drafts.derive adds a draft of the
    dropped dependent to the switch, which is never current. A dependent that is over a limit would fail the transaction in the same way.
"""

import os
import time

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "a,b", "--workers", "1", memory_mb=4000)
db = cluster.connect()
for source in "ab":
    db.execute(f"CREATE TABLE {source}.t (id int PRIMARY KEY); INSERT INTO {source}.t VALUES (1)")
db.execute("CREATE MATERIALIZED VIEW v AS SELECT id, 1 AS version FROM a.t")
db.execute("CREATE MATERIALIZED VIEW joined AS SELECT id FROM v JOIN b.t USING (id)")
db.execute("TABLE joined")
for node in cluster.nodes(role="source"):
    if node["name"].startswith("b-"):
        cluster.pause(node)
time.sleep(6)

if os.environ.get("BUG_CONTROL"):
    db.execute("DROP MATERIALIZED VIEW joined")
db.execute("SET statement_timeout = '40s'")
outcome = attempt(
    db,
    "DROP MATERIALIZED VIEW IF EXISTS joined; CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT id, 2 AS version FROM a.t",
)
verdict(outcome == [], f"the transaction gave {outcome or 'no error'}")
