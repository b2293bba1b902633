"""A frontier of a source that was dropped before the raise is resumed by a later namesake, if another was dropped after it.

Promise (P32): a subscriber that resumes loses nothing and doubles nothing, or gets 72000.
Steps: in a cluster of 0.4.0's version, make a source and a view on a server with a long log, and then again on one with a short log.
  Raise the version, and make them on a server in between. Resume from a frontier there, which the first view may have shown too.
Expected: 72000, or a frontier that tells the sources apart. Got: it resumes. No release has the bug.
Cause: the second drop cleared all of the name's tombstones, but gateways knew only how far the second source had got.
"""

from harness import PORT, Cluster, Postgres, attempt, follow, release, until, verdict

servers = [Postgres(name, port=PORT + 1000 + i, settings=["fsync=off"]) for i, name in enumerate(["a", "b", "c"])]
for server, segments in zip(servers, (6, 0, 3), strict=True):
    upstream = server.connect()
    upstream.execute("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1); CREATE PUBLICATION p FOR TABLE t")
    for _ in range(segments):
        upstream.execute("UPDATE t SET id = 1; SELECT pg_switch_wal()")
cluster = Cluster("--sources", "", "--workers", "1", memory_mb=4000, launcher=release("c3e0c946"))
cluster.upgrade(release("1f468dc9"))
db = cluster.connect()
for n, server in enumerate(servers):
    if n == 2:
        cluster.upgrade()
        cluster.freshet("versions", "--raise")
        db = cluster.connect()
    db.execute("DROP SOURCE IF EXISTS s CASCADE")
    follow(db, "s", server)
    db.execute(f"CREATE MATERIALIZED VIEW v AS SELECT {n} FROM s.t")
    assert until(lambda n=n, db=db: attempt(db, "TABLE v") == [(n,)], 60)
frontier = attempt(db, "SHOW freshet.frontier")[0][0]
answer = attempt(db, f"DECLARE c CURSOR FOR SUBSCRIBE v AFTER '{frontier}'") or attempt(db, "FETCH 1 c")
verdict("freshet:" in frontier or str(answer).startswith("72000"), f"resuming from {frontier} gave {answer}")
