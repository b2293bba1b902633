"""AFTER resumes a subscription whose WHERE calls a function that was dropped and made again, so the subscriber keeps wrong rows.

Promise: P31, P32: a subscriber that follows the three rules "loses nothing and doubles nothing".
Steps: SUBSCRIBE items WHERE wanted(id). While the subscriber is away, a migration drops wanted() and creates it with another body.
Expected: 72000, as after CREATE OR REPLACE FUNCTION, or the difference.
Got: it resumes. The copy lacks one row for good, and has -1 copies of another.
Cause: CatalogEdit.drop, CatalogEdit.define and Renaming.rename tell FormerNames only of views, so Terms.checkResumable finds no Naming.
"""

import os
from collections import Counter

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "a", "--workers", "2", memory_mb=4000)
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY); INSERT INTO a.t VALUES (1), (2), (3)")
db.execute("CREATE MATERIALIZED VIEW items AS TABLE a.t")
db.execute("CREATE FUNCTION wanted(n int) RETURNS bool LANGUAGE sql RETURN n > 2")


def follow(copy, after):
    """Applies one frontier's lines, by the manual's rules, and gives that frontier."""
    with cluster.connect() as client:
        client.execute(f"SET freshet.min_frontier = '{db.info.parameter_status('freshet.last_commit')}'")
        resume = f" AFTER '{after}'" if after else ""
        lines = attempt(client, f"DECLARE c CURSOR FOR SUBSCRIBE items WHERE wanted(id){resume}") or attempt(
            client, "FETCH 99 FROM c"
        )
    if isinstance(lines, str):
        if lines.startswith("0A000"):
            verdict(True, lines)
        assert after and lines.startswith("72000"), lines
        copy.clear()
        return follow(copy, None)
    for frontier, diff, key in lines:
        if diff == 0:
            return frontier
        copy[key] += diff
    raise RuntimeError("no frontier was closed")


copy = Counter()
frontier = follow(copy, None)
start = "CREATE OR REPLACE" if os.environ.get("BUG_CONTROL") else "DROP FUNCTION wanted; CREATE"
db.execute(f"{start} FUNCTION wanted(n int) RETURNS bool LANGUAGE sql RETURN n > 0")
db.execute("DELETE FROM a.t WHERE id = 1")
follow(copy, frontier)
got = {key: count for key, count in copy.items() if count}
expected = {key: 1 for (key,) in cluster.connect().execute("SELECT id FROM items WHERE wanted(id)")}
verdict(got == expected, f"the subscriber counts {got}, and SELECT gives {expected}")
