"""One short row ends the workers with OutOfMemoryError, if a view runs the JSON path that it holds.

Promise: no client or data makes a node die of memory (P54), and a failing view harms no neighbour (P18, P84).
Steps: a view applies each row's path to its document. Insert a row whose path makes 16 million pairs with .keyvalue().
Expected: the view answers or fails with 54000, as it does without .keyvalue(), and no node dies.
Got: the workers that compute the view die.
Cause: Walk.into charges Long.BYTES for an item, as if it were part of the document. Walk.pairs and ItemMethods.apply make new nodes.
"""

import os
import time

from harness import Cluster, attempt, until, verdict

cluster = Cluster()
db = cluster.connect()
source = db.execute("SELECT name FROM freshet.sources").fetchone()[0]
db.execute(f"CREATE TABLE {source}.rules (id int PRIMARY KEY, doc jsonb, path text)")
db.execute(
    f"CREATE MATERIALIZED VIEW found AS SELECT id, jsonb_path_query_first(doc, path::jsonpath) AS item FROM {source}.rules"
)
db.execute(f"CREATE MATERIALIZED VIEW neighbour AS SELECT count(*) AS n FROM {source}.rules")
path = "$" + "[0,0,0,0]" * 12 + ("" if os.environ.get("BUG_CONTROL") else ".keyvalue()")
db.execute(f"""INSERT INTO {source}.rules VALUES (1, '{{"a":1}}', '{path}')""")
if until(lambda: cluster.logs_with("OutOfMemoryError"), 25):
    time.sleep(10)
db.execute("SET statement_timeout = '5s'")
neighbour = attempt(db, "SELECT n FROM neighbour")
dead = cluster.logs_with("OutOfMemoryError")
verdict(not dead, f"out of memory: {dead}; the neighbour: {neighbour}")
