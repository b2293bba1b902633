"""If Freshet's role may not find, mark or end sessions, a paused capture node keeps its WAL senders, and the source stalls for as long.

Promise: P67 and P70.
Steps: a server has four WAL senders, and the role lacks one of those rights. Pause the capture node that decodes, and write a row.
Expected: another node takes over, and the view gets the row. Got: it stands still for all 75 s.
Cause: only the next leader ended a session that was idle outside a transaction.
"""

from harness import Cluster, Postgres, attempt, until, verdict

RIGHTS = {
    "find": "SELECT ON pg_stat_activity",
    "mark": "EXECUTE ON FUNCTION pg_try_advisory_lock_shared(int, int)",
    "end": "EXECUTE ON FUNCTION pg_terminate_backend",
}


def pause_without(name, right):
    pg = Postgres(name, settings=["fsync=off", "max_wal_senders=4"])
    app = pg.connect()
    app.execute(f"""CREATE TABLE t (id int PRIMARY KEY); CREATE PUBLICATION p FOR TABLE t;
        CREATE USER reader REPLICATION IN ROLE pg_read_all_data; REVOKE {right} FROM PUBLIC""")
    cluster = Cluster("--sources", "", "--workers", "1", memory_mb=4000, name=name)
    db = cluster.connect()
    db.execute(f"CREATE SOURCE s FROM POSTGRES (primary '{pg.url.replace('postgres@', 'reader@')}', publication 'p')")
    db.execute("CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM s.t")
    db.execute("SET statement_timeout = '60s'")
    assert db.execute("TABLE v").fetchall() == [(0,)]
    [decoder] = until(lambda: [node for node in cluster.nodes(role="capture") if "decoding" in node["detail"]], 30)
    cluster.pause(decoder)
    app.execute("INSERT INTO t VALUES (1)")
    if not until(lambda: attempt(db, "TABLE v") == [(1,)], 75):
        verdict(False, f"without {right} no row came: {attempt(db, 'SELECT waiting_for FROM freshet.sources')}")
    cluster.down()
    pg.stop("immediate")


for case in RIGHTS.items():
    pause_without(*case)
verdict(True, "the row came without each right")
