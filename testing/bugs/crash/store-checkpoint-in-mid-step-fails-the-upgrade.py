"""View stores can't read a checkpoint that release 0.3.0 took in the middle of a big step.

Promise: P94. The record that names a half-staged step had lost a field.
Steps: on 0.3.0, load rows into a view, so that its stores write checkpoints meanwhile. Upgrade.
Expected: the view has its rows. Got: the stores end at every start, with a CodecException.
RELEASE_LAUNCHER is the `freshet` of a built checkout of 0.3.0. Without it, one is made.
"""

from harness import Cluster, attempt, release, until, verdict

options = "--sources", "a", "--workers", "1", "--set=consensus.checkpoint_bytes=2MB"
cluster = Cluster(*options, launcher=release("24e90e26"))
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY)")
db.execute("CREATE MATERIALIZED VIEW v AS SELECT id, repeat(md5(id::text), 4) AS note FROM a.t")
db.execute("TABLE v")
db.execute("INSERT INTO a.t SELECT generate_series(1, 200000)")
assert until(lambda: attempt(db, "SELECT count(*) FROM v") == [(200_000,)], 60)
cluster.down()
cluster.launcher = "./freshet"
started = cluster.freshet("up", check=False)
got = started.stderr.strip() if started.returncode else attempt(cluster.connect(), "SELECT count(*) FROM v")
ended = cluster.logs_with("CodecException")
verdict(got == [(200_000,)] and not ended, f"the upgrade gave {got}, and these nodes ended: {ended}")
