"""Query strings that each make an object and insert a row of their own get 40001 from each other.

Promise: P81, "Writes that arrive together with their commit, as one query string or one pipeline, never conflict".
Steps: 16 sessions each sign up 10 tenants, with one query string: CREATE SCHEMA, and an INSERT into the table of tenants. All names and keys differ.
Expected: all 160 commit, as they do if each statement is sent alone.
Got: some give 40001.
Cause: each fences the whole table. Committer.refusalOfFences refuses all but one rather than make them wait, CatalogEdit.pass refuses those
    that began at an earlier generation, and insisting orders neither. Rerun gives up after 20 tries.
"""

import os
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "shop", "--workers", "2", memory_mb=4000)
cluster.connect().execute("CREATE TABLE shop.tenants (name text PRIMARY KEY)")


def sign_up(client):
    session, answers = cluster.connect(1 + client % 2), []
    for name in (f"tenant_{client}_{number}" for number in range(10)):
        statements = [f"CREATE SCHEMA {name}", f"INSERT INTO shop.tenants VALUES ('{name}')"]
        answers += [
            attempt(session, sql) for sql in (statements if os.environ.get("BUG_CONTROL") else ["; ".join(statements)])
        ]
    return [answer for answer in answers if answer]


with ThreadPoolExecutor(16) as pool:
    errors = [error for some in pool.map(sign_up, range(16)) for error in some]
verdict(not errors, f"{len(errors)} of 160 failed: {sorted(set(errors))}")
