"""A restored cluster has lost what the export of a rollup needs, so a rollup that the old cluster exported is left out, with its table's expiry.

Promise: P207: a restored cluster has "all the backup's rows and definitions". docs/reference/definitions.md: "Each query is written so that it
means what it does now, whatever has been added, dropped or renamed since you made it".
Steps: at cluster version 8, make a rollup whose WHERE has 'today'. Export, which is the control. Back up, restore, and export again.
Expected: the same export.
Got: the restored cluster's export fails: "its text no longer means what it totals". It lacks the rollup and the expiry.
Cause (read): Property.isDeclared doesn't list RollupQuery, so NewHistory.definitions leaves it behind.
"""

from harness import PORT, SCRATCH, Cluster, Restored, verdict

cluster = Cluster("--sources", "a", "--workers", "2", memory_mb=3000)
db = cluster.connect()
db.execute("CREATE TABLE a.pings (id int PRIMARY KEY, truck int, at timestamptz)")
db.execute("CREATE TABLE a.past ON EXPIRY AS SELECT truck, count(*) AS n FROM a.pings WHERE at >= 'today' GROUP BY 1")
db.execute("ALTER TABLE a.pings SET (expire_by = at, expire_after = '2 days')")
before = cluster.freshet("export")
assert "ON EXPIRY" in before, "the control failed"
cluster.freshet("backup", "--to", str(SCRATCH / "backup"))
cluster.down()
restored = Restored("--from", str(SCRATCH / "backup"), name="restored", port=PORT + 200, memory_mb=3000)
after = restored.freshet("export", check=False)
verdict(after.returncode == 0 and after.stdout == before, after.stderr.strip() or after.stdout)
