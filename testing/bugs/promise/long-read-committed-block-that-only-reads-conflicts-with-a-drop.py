"""A READ COMMITTED block that only reads gets 40001 after another client drops a column, if it has made some ten reads.

Promise (P53, P71; docs/guides/changing-views.md: only a transaction that "uses what was dropped" conflicts, "All else goes on").
Steps: a plain BEGIN, as psycopg or JDBC sends by default. It reads a.old once, and a.t twelve times. Another client drops a column
  of a.old. The block reads a.t, which nothing has touched, and commits.
Expected: the row, as a short block still gets.
Got: 40001 "could not serialize access due to concurrent DDL". No fault is needed.
Cause: Committer.refusalOf checks a kept workspace's past at each read, whatever the isolation level.
Control: CONTROL=1 leaves out the twelve reads, and is OK.
"""

import os

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=3000)
admin, reader = cluster.connect(), cluster.connect()
admin.execute("CREATE TABLE a.t (id int PRIMARY KEY); INSERT INTO a.t VALUES (1)")
seen = {}
for drop in ("ALTER TABLE a.old DROP COLUMN fax",):
    for reads in (0,) if os.environ.get("CONTROL") else (0, 12):
        admin.execute("DROP TABLE IF EXISTS a.old")
        admin.execute("CREATE TABLE a.old (id int PRIMARY KEY, fax text); INSERT INTO a.old VALUES (1, 'x')")
        reader.execute("BEGIN")
        reader.execute("SELECT * FROM a.old")
        for key in range(reads):
            reader.execute(f"SELECT * FROM a.t WHERE id = {key}")
        admin.execute(drop)
        seen[drop, reads] = attempt(reader, "SELECT * FROM a.t"), attempt(reader, "COMMIT")
verdict(all(answers == ([(1,)], []) for answers in seen.values()), seen)
