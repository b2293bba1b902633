"""One flipped bit on one capture node's disk becomes a wrong row on every node, for good.

Promise 2 (a view equals its query over the sources). docs/operations/faults.md: "A fault may cost time, never a right answer", with
flipped bits among the faults. docs/internals/replication.md: "files that rot while it runs" are found.
Steps: a transaction on PostgreSQL is big enough to be streamed before it ends, and a capture node may keep it in a file.
Flip one bit of every such file, if there is any, and commit. (The small logical_decoding_work_mem only saves writing 64 MB.)
Expected: nothing is kept, or the damage is found and the transaction is decoded again. The table and the view equal PostgreSQL's.
Got: one amount of 1000000 is 9000000, in the table and in the view. Nothing is logged.
"""

from pathlib import Path

from harness import Cluster, Postgres, attempt, follow, until, verdict

TOTALS = "SELECT count(*), sum(amount) FROM {}"
pg = Postgres(settings=["logical_decoding_work_mem=64kB"])
up, big = pg.connect(), pg.connect()
up.execute(
    "CREATE TABLE t (id int PRIMARY KEY, amount int); CREATE TABLE tick (n int PRIMARY KEY); CREATE PUBLICATION p FOR TABLE t, tick"
)
cluster = Cluster("--sources", "a", "--workers", "2", memory_mb=4500)
db = cluster.connect()
follow(db, "shop", pg)
db.execute(f"CREATE MATERIALIZED VIEW v AS {TOTALS.format('shop.t')}")


def catch_up(n):
    up.execute(f"INSERT INTO tick VALUES ({n})")
    assert until(lambda: attempt(db, f"SELECT n FROM shop.tick WHERE n = {n}") == [(n,)], 60), "the source stopped"


catch_up(0)
big.execute("BEGIN")
big.execute("INSERT INTO t SELECT g, 1000000 FROM generate_series(1, 5000) g")
catch_up(1)
folders = [Path(node["dir"]) for node in cluster.nodes(role="capture")]
flipped = 0
for file in (file for folder in folders for file in folder.rglob("*") if file.is_file()):
    data = file.read_bytes()
    if data and ("spool" in str(file.relative_to(cluster.dir)) or data.count(b"1000000") > 100):
        at = data.find(b"1000000") if b"1000000" in data else len(data) // 2
        with file.open("r+b") as out:
            out.seek(at)
            out.write(bytes([data[at] ^ 0x08]))
        flipped += 1
print(f"{flipped} files held the open transaction")
big.execute("COMMIT")
catch_up(2)

want = attempt(up, TOTALS.format("t"))
until(lambda: attempt(db, "SELECT * FROM v") == want, 5)
table, view = attempt(db, TOTALS.format("shop.t")), attempt(db, "SELECT * FROM v")
verdict(
    want == table == view,
    f"PostgreSQL has {want}, the table {table} and the view {view}; logs that speak of damage: {cluster.logs_with('damage')}",
)
