"""TRUNCATE ... RESTART IDENTITY is accepted and ignored, so later rows are stored under other keys than in PostgreSQL.

Promise: P71, "An answer is one that PostgreSQL could give", and P72, "What can't be answered so is refused with 0A000".
Steps: insert three rows into a table with a serial key. TRUNCATE it with RESTART IDENTITY, as a script that seeds data does. Insert a row.
Expected: it gets the key 1, or the TRUNCATE is refused with 0A000.
Got: the TRUNCATE succeeds, and the row gets the key 4.
Cause: the parser skips the clause, as it could before there were serial keys, and the source's Statement.truncate only empties the table.
"""

import os

from harness import Cluster, attempt, verdict

clause, expected = ("CONTINUE", 4) if os.environ.get("BUG_CONTROL") else ("RESTART", 1)
session = Cluster("--sources", "shop", "--workers", "2", memory_mb=4000).connect()
session.execute("CREATE TABLE shop.items (id serial PRIMARY KEY, name text)")
session.execute("INSERT INTO shop.items (name) VALUES ('one'), ('two'), ('three')")

truncate = attempt(session, f"TRUNCATE shop.items {clause} IDENTITY")
(key,) = session.execute("INSERT INTO shop.items (name) VALUES ('again') RETURNING id").fetchone()
verdict(
    "0A000" in truncate or key == expected,
    f"{clause} IDENTITY gave {truncate or 'no error'}, and the next key was {key}",
)
