"""A source whose role may not read pg_stat_activity never starts. At 890bf751 it streams.

Promise: docs/guides/postgres.md, "What the servers need": the role needs LOGIN REPLICATION and SELECT on the tables, and CREATE SOURCE names all that is missing.
Steps: a database is hardened with REVOKE SELECT ON pg_stat_activity FROM PUBLIC (another: EXECUTE on pg_try_advisory_lock_shared). The role has what the manual asks.
Expected: the source streams, as at 890bf751. Got: CREATE SOURCE succeeds, and the source waits for ever: "does not answer (ERROR: permission denied for view
  pg_stat_activity)". By reading, a source that is running would stop like this at the upgrade.
Cause: 18013195. Lookout.watch (Lookout.java:51) calls CopyMark.endOthers before its first look, and takes any error for a silent server. Nothing else
  reads that view. Export.enter likewise fails if CopyMark.putOn does.
Control: the database `plain`, in the same run; and all three pass at 890bf751.
"""

from harness import Cluster, Postgres, attempt, verdict

CASES = {
    "plain": "",
    "activity": "REVOKE SELECT ON pg_stat_activity FROM PUBLIC",
    "advisory": "REVOKE EXECUTE ON FUNCTION pg_try_advisory_lock_shared(int, int) FROM PUBLIC",
}
pg = Postgres()
pg.connect().execute("CREATE ROLE f LOGIN REPLICATION")
cluster = Cluster("--sources", "", "--workers", "1", memory_mb=3500)
db = cluster.connect(options="-c statement_timeout=20s")
for name, hardening in CASES.items():
    pg.connect().execute(f"CREATE DATABASE {name}")
    pg.connect(name).execute(
        "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1); GRANT SELECT ON t TO f;"
        f"CREATE PUBLICATION p FOR ALL TABLES; {hardening}"
    )
    db.execute(
        f"CREATE SOURCE {name} FROM POSTGRES (primary 'postgres://f@127.0.0.1:{pg.port}/{name}', publication 'p')"
    )
reads = {name: attempt(db, f"TABLE {name}.t") for name in CASES}
assert reads["plain"] == [(1,)], reads
verdict(
    all(rows == [(1,)] for rows in reads.values()),
    f"{reads} {attempt(db, 'SELECT name, waiting_for FROM freshet.sources')}",
)
