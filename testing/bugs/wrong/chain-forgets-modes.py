"""After an error, ROLLBACK AND CHAIN or COMMIT AND CHAIN starts a block that is no longer READ ONLY, and no longer reads one moment.

Promise 6 (docs/guides/transactions.md): as in PostgreSQL the chained block keeps its modes, and anything in a READ ONLY block sees
one real moment.

Steps: BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; an error; ROLLBACK AND CHAIN. Read a view, let another client change it,
read it again, and write.
Expected: the two reads agree, and the write gets 25006.
Got: the block is read committed and writable. The reads differ, and the write succeeds.
"""

from harness import Cluster, attempt, until, verdict

cluster = Cluster("--sources", "a", "--workers", "2")
db, other = cluster.connect(), cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY); CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM a.t")
db.execute("SELECT * FROM v")
db.execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY")
attempt(db, "SELECT 1 / 0")
db.execute("ROLLBACK AND CHAIN")
first = attempt(db, "SELECT * FROM v")
other.execute("INSERT INTO a.t VALUES (1)")
assert until(lambda: attempt(other, "SELECT * FROM v") == [(1,)], 30)
second = attempt(db, "SELECT * FROM v")
write = attempt(db, "INSERT INTO a.t VALUES (2)")
verdict(
    first == second and str(write).startswith("25006"),
    f"the block read {first} and then {second}, and its INSERT gave {write or 'no error'}",
)
