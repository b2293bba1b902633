"""Through the root, keys that change while a partition has another replica identity leave rows with each other's long values.

Promise: P69, after any upstream DDL, even one that is undone, a view is right or fails with 55000.
Steps: follow a table through its root, by its partition's primary key. One migration makes another unique index the partition's identity,
drops the key, renumbers the rows, and puts both back. BUG_CONTROL=1 publishes the partition under its own name.
Expected: PostgreSQL's rows, or 55000. Got, for good: each row has the body of the row that had its number. Release 0.4.0 refuses the table.
Cause: such an update has no old key, so it is taken for one of the row that has the new key, whose unchanged TOAST value it keeps.
decode.Senders checks logsKey only for a sender that is a leaf, and not for the partition's Relation message that follows the root's.
Evidence doesn't compare Leaf.keyIndex.
"""

import os

from harness import Cluster, Postgres, attempt, follow, until, verdict

pg = Postgres()
up = pg.connect()
up.execute(f"""
    CREATE TABLE docs (id int, day int, name text NOT NULL, body text STORAGE EXTERNAL) PARTITION BY LIST (day);
    CREATE TABLE docs_1 PARTITION OF docs (PRIMARY KEY (day, id), UNIQUE (name)) FOR VALUES IN (1);
    INSERT INTO docs VALUES (1, 1, 'a', repeat('a', 4000)), (2, 1, 'b', repeat('b', 4000));
    CREATE PUBLICATION p FOR TABLE docs WITH (publish_via_partition_root = {not os.environ.get("BUG_CONTROL")})""")
db = Cluster("--sources", "", "--workers", "1", memory_mb=4000).connect()
follow(db, "s", pg)
db.execute("CREATE MATERIALIZED VIEW v AS SELECT id, name, left(body, 3) FROM s.docs")
assert len(db.execute("TABLE v").fetchall()) == 2
up.execute("""
    ALTER TABLE docs_1 REPLICA IDENTITY USING INDEX docs_1_name_key; ALTER TABLE docs_1 DROP CONSTRAINT docs_1_pkey;
    UPDATE docs SET id = 3 - id;
    ALTER TABLE docs_1 ADD PRIMARY KEY (day, id); ALTER TABLE docs_1 REPLICA IDENTITY DEFAULT""")
expected = attempt(up, "SELECT id, name, left(body, 3) FROM docs ORDER BY 1")
right = until(lambda: attempt(db, "TABLE v ORDER BY 1") == expected, 30)
got = attempt(db, "TABLE v ORDER BY 1")
verdict(right or str(got).startswith("55000"), f"the view has {got}, and PostgreSQL {expected}")
