"""A source whose standby has been stuck for five minutes stalls for good when the operator replaces that standby. This takes six minutes.

Promise: docs/operations/postgres-failover.md, ALTER SOURCE ... SET "gives the whole list of servers anew", and a lost slot costs "a new snapshot".
Steps: pause the standby's replay for 300 s, while the primary takes writes. Make a new standby, and give it to the source in the old one's place.
Expected: a new snapshot, and then a fresh view.
Got: the snapshot is taken and the source says `streaming`, but the view never moves: "whose changes are being decoded from ...".
  The probe has 1,024 verdicts outstanding, and asks no more. The snapshot forgets that they were witnessed, and only a new question would witness them.
"""

import time

from harness import PORT, Cluster, Postgres, attempt, follow, until, verdict

pg = Postgres()
up = pg.connect()
up.execute("CREATE TABLE t (id serial PRIMARY KEY); CREATE PUBLICATION p FOR TABLE t")
stuck = Postgres("stuck", PORT + 1001, copy_of=pg)
db = Cluster("--sources", "", "--workers", "2").connect()
follow(db, "shop", pg, stuck)
db.execute("CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM shop.t")
db.execute("SELECT * FROM v")


def write_for(seconds):
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        up.execute("INSERT INTO t DEFAULT VALUES")
        time.sleep(0.1)


write_for(5)
stuck.connect().execute("SELECT pg_wal_replay_pause()")
write_for(300)
fresh = Postgres("fresh", PORT + 1002, copy_of=pg)
db.execute(f"ALTER SOURCE shop SET (primary '{pg.url}', standby '{fresh.url}')")
write_for(5)
wanted = attempt(up, "SELECT count(*) FROM t")
right = until(lambda: attempt(db, "SELECT * FROM v") == wanted, 60)
verdict(
    right,
    f"the view has {attempt(db, 'SELECT * FROM v')} and PostgreSQL {wanted}; the source is {attempt(db, 'SELECT state FROM freshet.sources')}; "
    f"the view waits for {attempt(db, 'SELECT waiting_for FROM freshet.views')}",
)
