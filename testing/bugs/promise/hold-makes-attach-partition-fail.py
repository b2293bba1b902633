"""With the hold installed, PostgreSQL refuses the user's own ATTACH PARTITION.

Promise: docs/reference/postgres-sources.md lists what the hold costs the database, and this is not among it; "a partition is attached with rows: copies it afresh".
Steps: publish all tables, of which one is partitioned and one is waiting to become its partition. INSTALL HOLD. Attach the second to the first.
Expected: it is attached, as it is without the hold.
Got: 42710, trigger "freshet_hold_..." for relation "february" already exists. The hold gives its trigger the same name on every table.
"""

from harness import Cluster, Postgres, attempt, follow, verdict

pg = Postgres()
up = pg.connect()
up.execute("""
    CREATE TABLE sales (day int PRIMARY KEY) PARTITION BY RANGE (day); CREATE TABLE january PARTITION OF sales FOR VALUES FROM (1) TO (32);
    CREATE TABLE february (day int PRIMARY KEY); CREATE PUBLICATION p FOR ALL TABLES""")
db = Cluster("--sources", "", "--workers", "2").connect()
follow(db, "shop", pg)
db.execute("ALTER SOURCE shop INSTALL HOLD")
outcome = attempt(up, "ALTER TABLE sales ATTACH PARTITION february FOR VALUES FROM (32) TO (60)")
verdict(outcome == [], f"ATTACH PARTITION gave {outcome}")
