"""A restore takes no notice of its backup's cluster version, so a build that is too old for the backup takes it.

Promise: a view equals its query. A build refuses data of a version that it doesn't speak.
Steps: a cluster of the release of scripts/next-release, which rounds halves to even, is backed up. Each build restores that.
Expected: the later one's views and queries round as before, and the earlier one refuses.
Got: the earlier one restores it. Its query rounds otherwise, and its view never answers.
"""

import subprocess
from pathlib import Path

from harness import SCRATCH, Cluster, Restored, attempt, verdict

QUERY = "SELECT round(n)::int FROM s.t"

later = subprocess.check_output(["scripts/next-release", SCRATCH / "next"], text=True).strip()
cluster = Cluster("--sources", "s", "--workers", "1", memory_mb=4000, launcher=later)
cluster.freshet("versions", "--raise")
cluster.connect().execute("CREATE TABLE s.t (n numeric PRIMARY KEY); INSERT INTO s.t VALUES (2.5)")
cluster.connect().execute(f"CREATE MATERIALIZED VIEW v AS {QUERY}")
cluster.freshet("backup", "--to", str(SCRATCH / "backup"))
cluster.down()
version = max(int(file.stem) for file in Path("testing/e2e/src/test/resources/versions").glob("*.txt")) + 1


def restored_by(launcher, name):
    try:
        heir = Restored("--from", str(SCRATCH / "backup"), name=name, memory_mb=4000, launcher=launcher)
    except RuntimeError as refusal:
        return str(refusal).split("freshet: ")[-1]
    answers = [attempt(heir.connect(options="-c statement_timeout=20s"), text) for text in ("TABLE v", QUERY)]
    heir.down()
    return answers


own, earlier = restored_by(later, "own"), restored_by("./freshet", "earlier")
verdict(
    own == [[(2,)]] * 2 and f"taken at cluster version {version}, and this build speaks only" in earlier,
    f"its own build gives {own}, and the earlier one {earlier}",
)
