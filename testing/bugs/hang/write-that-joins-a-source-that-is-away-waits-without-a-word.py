"""A lone write that joins its own table with a view of a source that is away waits until its timeout, and names no cause.

Promise (docs/guides/transactions.md): a read at a moment "gives 40001 if a source was out of reach when the moment was taken".
Steps: pause the voters of b. Send INSERT INTO a.out SELECT ... FROM a.t JOIN vb, where vb is a view of b.
Expected: it goes through, or fails with the cause. Got: 57014 at the timeout.
Cause: the statement needs a moment of both sources, and a lone one is run again after every 40001.
"""

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "a,b", "--workers", "1", memory_mb=4000)
db = cluster.connect()
for table in ("a.t", "a.out", "b.t"):
    db.execute(f"CREATE TABLE {table} (id int PRIMARY KEY); INSERT INTO {table} VALUES (0)")
db.execute("CREATE MATERIALIZED VIEW vb AS SELECT * FROM b.t")
db.execute("TABLE vb")
for node in cluster.nodes(role="source", source="b"):
    cluster.pause(node)
db.execute("SET statement_timeout = '8s'")
answer = attempt(db, "INSERT INTO a.out SELECT count(*) FROM a.t JOIN vb USING (id)")
verdict(not str(answer).startswith("57014"), f"it gave {answer}")
