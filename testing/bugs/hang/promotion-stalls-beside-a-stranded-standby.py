"""With two listed standbys, a promotion stalls the source for as long as the other one answers and does not follow the new primary.

Promise: docs/operations/postgres-failover.md, "A listed standby is promoted: It is the primary from then on, with no statement and no snapshot.
  It is decoded until a listed standby follows it."
Steps: a primary with two standbys, both with Freshet's slot. The primary dies, and one standby is promoted. The other keeps running as it was.
  (a) The promoted one is not the one that was being decoded.
  (b) It is, and later its stream breaks once.
Expected: the view follows the writes to the promoted server.
Got: (a) Freshet stays on the stranded standby, and drops the promoted server's slot. (b) It chooses the stranded standby, and waits for it.
"""

import time

from harness import PORT, Cluster, Postgres, attempt, until, verdict

db = Cluster("--sources", "", "--workers", "2").connect()
db.execute("SET statement_timeout = '60s'")


def follows(source, port, promote_decoded):
    primary = Postgres(f"{source}0", port)
    primary.connect().execute("CREATE TABLE t (id int PRIMARY KEY); CREATE PUBLICATION p FOR TABLE t")
    standbys = [Postgres(f"{source}{i}", port + i, copy_of=primary) for i in (1, 2)]
    db.execute(
        f"CREATE SOURCE {source} FROM POSTGRES (primary '{primary.url}', standby '{standbys[0].url}', standby '{standbys[1].url}', publication 'p')"
    )
    db.execute(f"CREATE MATERIALIZED VIEW {source}_rows AS SELECT count(*) FROM {source}.t")
    for standby in standbys:
        assert until(
            lambda standby=standby: (
                standby.connect()
                .execute("SELECT FROM pg_replication_slots WHERE confirmed_flush_lsn IS NOT NULL")
                .fetchall()
            ),
            60,
        ), "no spare slot"

    def shows(server, count):
        server.connect().execute(f"INSERT INTO t VALUES ({count})")
        return until(lambda: attempt(db, f"SELECT * FROM {source}_rows") == [(count,)], 30)

    assert shows(primary, 1), "the view never followed"
    time.sleep(2)
    decoded = db.execute(f"SELECT decoding_server FROM freshet.sources WHERE name = '{source}'").fetchone()[0]
    promoted = next(standby for standby in standbys if decoded.endswith(str(standby.port)) == promote_decoded)
    primary.stop("immediate")
    promoted.connect().execute("SELECT pg_promote()")
    right = shows(promoted, 2)
    if right:
        promoted.connect().execute("SELECT pg_terminate_backend(active_pid, 10000) FROM pg_replication_slots")
        right = shows(promoted, 3)
    return True if right else attempt(db, f"SELECT waiting_for FROM freshet.views WHERE name = '{source}_rows'")


a, b = follows("a", PORT + 1000, False), follows("b", PORT + 1010, True)
verdict(a is True and b is True, f"(a) {a}; (b) {b}")
