"""`restore` refuses a damaged backup, or the views recover from it.

Promise: docs/operations/backups.md: after `restore`, "reads wait until the views have caught up with the sources".
Steps: a view of 300,000 rows is rewritten until its store has taken a checkpoint; `backup`; one byte of the backup's checkpoint is changed;
`restore` into the healthy, running cluster.
Expected: a refusal that changes nothing, as `--new-history` gives for a damaged file of rows; or views that answer again.
Got: "The view stores are restored", and exit 0. The healthy folders of all three voters are deleted, each has the same damaged copy, and
no view of that shard ever answers again.
"""

import time

from harness import SCRATCH, Cluster, attempt, until, verdict

cluster = Cluster("--sources", "a", "--workers", "2")
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY, n int)")
db.execute("CREATE MATERIALIZED VIEW v AS SELECT id, repeat(md5((id + n)::text), 4) AS s FROM a.t")
db.execute("INSERT INTO a.t SELECT i, 0 FROM generate_series(1, 300000) i")


def has_dropped_its_first_entries():
    db.execute("UPDATE a.t SET n = n + 1")
    db.execute(f"SET freshet.min_frontier = '{attempt(db, 'SHOW freshet.last_commit')[0][0]}'")
    db.execute("SELECT count(*) FROM v")
    return not any(cluster.dir.glob("store-*/raft/entries/0000000000000000000.log"))


assert until(has_dropped_its_first_entries, 120), "the stores took no checkpoints"
time.sleep(8)
assert until(lambda: cluster.freshet("backup", "--to", str(SCRATCH / "backup"), check=False).returncode == 0, 30)
biggest = max(
    (f for f in (SCRATCH / "backup").glob("store-*/raft/checkpoints/**/*") if f.is_file()),
    key=lambda f: f.stat().st_size,
)
with open(biggest, "r+b") as file:
    file.seek(100_000)
    byte = file.read(1)[0]
    file.seek(100_000)
    file.write(bytes([byte ^ 1]))
restore = cluster.freshet("restore", "--from", str(SCRATCH / "backup"), check=False)
db = cluster.connect()
db.execute("SET statement_timeout = '3s'")
answers = until(lambda: attempt(db, "SELECT count(*) FROM v") == [(300000,)], 60)
verdict(
    answers,
    f"restore said {(restore.stdout + restore.stderr).strip()!r}; 60 s later: {attempt(db, 'SELECT count(*) FROM v')}; "
    f"{ {node['name']: node['detail'] for node in cluster.nodes(role='store')} }",
)
