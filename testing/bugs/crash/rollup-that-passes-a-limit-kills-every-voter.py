"""A rollup whose expression needs much memory for the rows of one step ends each voter of its source as soon as it leads, over and over.

Promises: docs/guides/expiry.md, "A row that it fails on: That row stays, past its time, and the others go on"; P57, a request past a limit
  gets its error; P55, "Whatever a cluster has accepted, it can start again with"; P239.
Steps: default settings, one client and no fault. A table has 600 short rows that are due, and a rollup whose key computes a value of 3 MB
  from each. Any role that owns a table can make one. The control has 3 such rows.
Expected: the rows are added up, or stay and are counted as stuck. No node ends.
Got: every leader ends with status 70 (SqlException, SQLSTATE 54000), and again after each restart. The source's other tables can't be
  written meanwhile.
Cause (read): `Folding.fold` evaluates up to 512 rows at once on the primary's loop, with no `Detour`. A limit on a batch is thrown, and is
  no row's ERROR value. Nothing up to `ExpiryCommits.advance` catches it, where `Job.advance` does for a statement.
"""

import time

from harness import Cluster, attempt, until, verdict

cluster = Cluster("--sources", "s", "--workers", "2", memory_mb=3000)
db = cluster.connect()


def ends():
    return {log.stem: log.read_text().count("The node ended") for log in sorted(cluster.dir.glob("logs/s-?.log"))}


def expire(table, rows):
    db.execute(f"""
        CREATE TABLE {table} (id int PRIMARY KEY, at timestamptz, note text) WITH (expire_by = at, expire_after = '1 day');
        CREATE TABLE {table}_totals ON EXPIRY AS SELECT md5(repeat(note, 100000)) AS k, count(*) FROM {table} GROUP BY 1""")
    db.execute(f"INSERT INTO {table} SELECT i, '2020-01-01', md5(i::text) FROM generate_series(1, {rows}) i")


expire("s.control", 3)
assert until(lambda: attempt(db, "SELECT count(*) FROM s.control_totals") == [(3,)], 30), "the control failed"
time.sleep(2)
assert not any(ends().values()), "the control failed"
expire("s.notes", 600)
until(lambda: sum(ends().values()) >= 5, 45)
verdict(not any(ends().values()), f"times that each voter ended: {ends()}")
