"""After a source is made again on a server with a shorter log, its views' subscribers can never resume.

Promise (P32; docs/guides/transactions.md): AFTER and Last-Event-ID resume through any gateway, up to 15 minutes back. 72000 means that the frontier "is too
  old, or the view was made again" since.
Steps: the database moves to a new server, as by dump and restore, whose LSNs are lower. DROP SOURCE s CASCADE, and make the source and
  its view again. (RESYNC won't do until the new log has passed the old.) Write, and subscribe AFTER the new view's own latest frontier.
Expected: it resumes.
Got: 72000, "an earlier view of that name may have published it", for every frontier until the new server has written as much log as the
  old one ever did. So each reconnection, and each gateway failover, reloads the whole view.
Cause: a dropped view's Tombstones (core/Tombstones.java:29) know a source by its name alone, and the store keeps them for good
  (store/shard/ViewDirectory.java:150). Subscriber.whyNotResumable (mirror/delivery/Subscriber.java:280) takes all lower positions for the old view's.
Repeats: 2 of 2, and once in a probe, on 890bf751. Control: CONTROL=1 gives the new server the longer log, and is OK.
"""

import os

from harness import PORT, Cluster, Postgres, attempt, follow, until, verdict

servers = [Postgres(name, port=PORT + 1000 + i, settings=["fsync=off"]) for i, name in enumerate(["old", "new"])]
old, new = (server.connect() for server in servers)
for upstream in old, new:
    upstream.execute(
        "CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 0); CREATE PUBLICATION p FOR TABLE t"
    )
for _ in range(4):
    (new if os.environ.get("CONTROL") else old).execute("UPDATE t SET v = 0; SELECT pg_switch_wal()")
cluster = Cluster("--sources", "", "--workers", "1", memory_mb=4000)
db = cluster.connect()
db.execute("SET statement_timeout = '60s'")
for server in servers:
    db.execute("DROP SOURCE IF EXISTS s CASCADE")
    follow(db, "s", server)
    db.execute("CREATE MATERIALIZED VIEW v AS SELECT v FROM s.t")
    assert attempt(db, "SELECT v FROM v") == [(0,)]

refusals = []
for n in range(1, 4):
    new.execute(f"UPDATE t SET v = {n}")
    assert until(lambda n=n: attempt(db, "SELECT v FROM v") == [(n,)], 30)
    frontier = attempt(db, "SHOW freshet.frontier")[0][0]
    answer = attempt(db, f"DECLARE c{n} CURSOR FOR SUBSCRIBE v AFTER '{frontier}'") or attempt(db, f"FETCH 1 c{n}")
    refusals += [answer] if isinstance(answer, str) else []
verdict(not refusals, f"{len(refusals)} of 3 resumptions were refused: {refusals[-1:]}")
