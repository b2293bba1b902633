"""After a swap for an identical view, CREATE OR REPLACE of a dependent by its own text leaves it on the view that was put aside.

Promise: P71. In PostgreSQL the text is bound again, so the dependent reads the view that has the name now.
Steps: swap "prices" for a copy, state its dependent again, and replace the new "prices".
Expected: the dependent shows the new prices. Got: the old ones.
Cause: the statement looked like no change, and only one with a change made the two views trade back first.
"""

from harness import Cluster, verdict

db = Cluster("--sources", "s", "--workers", "1", memory_mb=3000).connect()
db.execute("CREATE TABLE s.t (n int PRIMARY KEY); INSERT INTO s.t VALUES (1)")
got = []
for dependent, read in [
    ("VIEW invoice AS SELECT n FROM prices", "TABLE invoice"),
    ("FUNCTION invoice() RETURNS int RETURN (SELECT n FROM prices)", "SELECT invoice()"),
    ("MATERIALIZED VIEW invoice AS SELECT n FROM prices", "TABLE invoice"),
]:
    db.execute(f"CREATE MATERIALIZED VIEW prices AS SELECT n FROM s.t; CREATE {dependent}")
    db.execute(
        "CREATE MATERIALIZED VIEW twin AS SELECT n FROM s.t;"
        "ALTER TABLE prices RENAME TO aside; ALTER TABLE twin RENAME TO prices"
    )
    db.execute(f"CREATE OR REPLACE {dependent}")
    db.execute("CREATE OR REPLACE MATERIALIZED VIEW prices AS SELECT n * 100 AS n FROM s.t")
    got += db.execute(read).fetchone()
    db.execute("DROP MATERIALIZED VIEW prices, aside CASCADE")
verdict(got == [100] * 3, f"a plain view, a function and a materialized view give {got}")
