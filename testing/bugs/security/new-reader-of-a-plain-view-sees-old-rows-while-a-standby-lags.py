"""While a followed source lags, a role that has just been granted a plain view is shown a value that was mended before the grant.

Promise: "a role that has just been granted a plain view waits until the views beneath it have all that was committed before the grant"
    (reference/live-queries.md; P75, P332).
Steps: a PostgreSQL source is read from its standby, whose replay is paused. A secret is overwritten on the primary. Then a plain view is made,
    and a new role gets it and reads it. In the control the source is a built-in one, whose replicas lag.
Expected: the mended value or a wait, as in the control.
Got: the secret, at once.
Cause (read): Definitions.takeMomentForBirths takes one moment and goes on whatever it has. A source that is behind is in no fresh moment, so the
    birth gets its older head.
"""

import time

from harness import PORT, Cluster, Postgres, attempt, follow, until, verdict

cluster = Cluster("--sources", "s", "--workers", "1", memory_mb=4000)
admin, primary = cluster.connect(), Postgres()
upstream = primary.connect()
upstream.execute("CREATE TABLE t (id int PRIMARY KEY, note text); INSERT INTO t VALUES (1, 'secret')")
upstream.execute("CREATE PUBLICATION p FOR ALL TABLES")
standby = Postgres("standby", PORT + 1001, copy_of=primary)
follow(admin, "pg", primary, standby)
admin.execute("CREATE TABLE s.t (id int PRIMARY KEY, note text); INSERT INTO s.t VALUES (1, 'secret')")
for source in "s", "pg":
    admin.execute(f"CREATE MATERIALIZED VIEW of_{source} AS TABLE {source}.t")
    assert admin.execute(f"SELECT note FROM of_{source}").fetchall() == [("secret",)]


def first_read(source):
    time.sleep(0.3)
    admin.execute(f"CREATE VIEW plain_{source} AS TABLE of_{source}")
    admin.execute(f"CREATE USER reader_{source} PASSWORD 'x'; GRANT SELECT ON plain_{source} TO reader_{source}")
    reader = cluster.connect(user=f"reader_{source}", password="x", options="-c statement_timeout=20s")
    return attempt(reader, f"SELECT note FROM plain_{source}")


for replica in cluster.nodes(role="replica"):
    cluster.freshet("fault", "lag", replica["name"], "5")
admin.execute("UPDATE s.t SET note = 'mended'")
assert (control := first_read("s")) == [("mended",)], f"the control gave {control}"

replay = standby.connect()
replay.execute("SELECT pg_wal_replay_pause()")
assert until(lambda: attempt(replay, "SELECT pg_get_wal_replay_pause_state()") == [("paused",)], 10)
upstream.execute("UPDATE t SET note = 'mended'")
got = first_read("pg")
replay.execute("SELECT pg_wal_replay_resume()")
later = attempt(
    cluster.connect(user="reader_pg", password="x", options="-c statement_timeout=60s"), "SELECT note FROM plain_pg"
)
verdict(
    got != [("secret",)] and later == [("mended",)], f"the new reader got {got}, and once the standby went on, {later}"
)
