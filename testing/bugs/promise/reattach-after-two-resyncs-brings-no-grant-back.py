"""After two RESYNCs onto other databases, REATTACH brings back the views, but no grant.

Promise: P212, and postgres-failover.md: after a move by dump or a pg_upgrade, REATTACH brings back views and grants.
Steps: grant a followed table. Move the source to a copy of the database and RESYNC, twice. Run REATTACH. BUG_CONTROL=1 moves only once.
Expected: the role reads the table again. Got: 42501, for good. Release 0.4.0 does not have this bug.
Cause: Upstream.namesake names only the table just before, and SourceBinder passes on only the grants of that one.
"""

import os

from harness import Cluster, Postgres, attempt, until, verdict

pg, cluster = Postgres(settings=["fsync=off"]), Cluster("--sources", "", "--workers", "1", memory_mb=4000)
db = cluster.connect()


def load(number):
    pg.connect().execute(f"CREATE DATABASE d{number}")
    pg.connect(f"d{number}").execute(
        f"CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES ({number}); CREATE PUBLICATION p FOR ALL TABLES"
    )
    return pg.url.removesuffix("postgres") + f"d{number}"


db.execute(f"CREATE SOURCE s FROM POSTGRES (primary '{load(0)}', publication 'p')")
db.execute("CREATE ROLE ana LOGIN PASSWORD 'a long password'")
db.execute("GRANT SELECT ON s.t TO ana")
ana = cluster.connect(user="ana", password="a long password")
assert attempt(ana, "TABLE s.t") == [(0,)]
for number in [1] if os.environ.get("BUG_CONTROL") else [1, 2]:
    db.execute(f"ALTER SOURCE s SET (primary '{load(number)}')")
    db.execute("ALTER SOURCE s RESYNC")
    assert until(lambda number=number: attempt(db, "TABLE s.t") == [(number,)], 60)
db.execute("ALTER SOURCE s REATTACH")
verdict(until(lambda: attempt(ana, "TABLE s.t") == [(number,)], 10), f"the role gets {attempt(ana, 'TABLE s.t')}")
