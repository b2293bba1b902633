"""One PL/pgSQL job with an exception block for each row stalls a source for ever, though its table is not published.

Promise (docs/reference/postgres-sources.md): Freshet follows "a transaction of any size".
Steps: insert 300,000 rows into a table outside the publication, each under its own EXCEPTION clause. That takes a few seconds. Then insert a published row.
Expected: the view gets the row. PostgreSQL 18's own subscription, which streams, has it after 2 s.
Got: since streaming was turned off, the server spills each subtransaction to a file, and is silent for a minute or more as it does. After 15 s Freshet ends the
WAL sender and starts again from the same place, for ever. The slot keeps all log from then on.
A faster machine may need more rows to show it.
"""

import time

from harness import Cluster, Postgres, follow, until, verdict

pg = Postgres(settings=["fsync=off"])
up = pg.connect()
up.execute("CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE imports (id int, line text)")
up.execute("CREATE PUBLICATION p FOR TABLE t")
db = Cluster("--sources", "", "--workers", "1", memory_mb=4000).connect()
follow(db, "s", pg)
db.execute("CREATE MATERIALIZED VIEW v AS SELECT id FROM s.t")
assert db.execute("TABLE v").fetchall() == []
up.execute("""DO $$ BEGIN FOR i IN 1..300000 LOOP
    BEGIN INSERT INTO imports VALUES (i, repeat('x', 300)); EXCEPTION WHEN unique_violation THEN NULL; END;
    END LOOP; END $$""")
up.execute("INSERT INTO t VALUES (1)")
began = time.monotonic()


def ended():
    return (pg.dir.parent / "primary.log").read_text().count("terminating connection due to administrator command")


until(lambda: db.execute("TABLE v").fetchall() or ended() >= 4, 420)
rows, state = db.execute("TABLE v").fetchall(), db.execute("SELECT waiting_for FROM freshet.sources").fetchone()[0]
seconds = time.monotonic() - began
verdict(
    rows == [(1,)], f"after {seconds:.0f} s the view has {rows}, and Freshet has ended {ended()} WAL senders: {state}"
)
