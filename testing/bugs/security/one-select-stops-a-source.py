"""One SELECT by a role that may only read stops a source's primary, and then its successor, long after its client has gone.

Promise 5 (docs/guides/transactions.md): freshness within 2 s, statement_timeout as in PostgreSQL, and a session never stops a node.

Steps: a reader with statement_timeout = 3s filters a table of one row by strpos on two long parameters, and then hangs up. PostgreSQL answers
the same query in milliseconds. Another client then writes to another table of that source.
Expected: the write commits.
Got: strpos runs on the primary's loop, where nothing can break it off. The gateway sends the read again to the next primary, which
stops too, so the source has no quorum: the write gets 57P03. That lasts for minutes here, and for days with longer strings.
"""

import time

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "a", "--workers", "2")
db = cluster.connect(2)
db.execute("CREATE TABLE a.t (id int PRIMARY KEY); CREATE TABLE a.other (id int PRIMARY KEY)")
db.execute("INSERT INTO a.t VALUES (1)")
db.execute("CREATE USER reader PASSWORD 'a long secret'; GRANT SELECT ON a.t TO reader")
voters = cluster.nodes(role="source")

reader = cluster.connect(1, user="reader", password="a long secret")
reader.execute("SET statement_timeout = '3s'")
attempt(
    reader,
    "SELECT * FROM a.t WHERE strpos(%s, CASE WHEN id > 0 THEN %s END) > 0",
    ["a" * 2_000_000, "a" * 200_000 + "b"],
)
reader.close()
time.sleep(15)
db.execute("SET statement_timeout = '20s'")
outcome = attempt(db, "INSERT INTO a.other VALUES (1)")
for voter in voters:
    cluster.kill(voter)
verdict(outcome == [], f"15 s after the reader left, a write to another table gives {outcome or 'no error'}")
