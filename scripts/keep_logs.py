"""Records the controller's log of a random history on earlier releases, and what each makes of it, for EarlierLogsTest.

    ./check EarlierLogsTest && RELEASES=0.2.0,0.3.0 SEED=1 testing/bugs/run scripts/keep_logs.py

The history runs on each of RELEASES in turn. The log is kept as each of them left and read it, and the last also as every later release reads it.
"""

import os
import subprocess
from pathlib import Path

from harness import Cluster, release, verdict
from histories import RELEASES, History

MODULE = Path("views/controller")
names, seed = os.environ["RELEASES"].split(","), int(os.environ["SEED"])


def jar_of(launcher):
    subprocess.run([launcher, "--version"], check=True)
    return max(Path(launcher).parent.glob(".tools/builds/*/freshet.jar"), key=os.path.getmtime)


def keep(writers, reader):
    file = MODULE / f"src/test/resources/logs/{'+'.join(writers)}-seed-{seed}-read-by-{reader}.gz"
    class_path = f"{MODULE}/target/test-classes:{jar_of('./freshet')}"
    java = [f"{os.environ['JAVA_HOME']}/bin/java", "-cp", class_path, "io.freshet.controller.RecordedLog"]
    folder_format = str(2 + list(RELEASES).index(reader))
    subprocess.run(
        [*java, cluster.dir / "controller-1", folder_format, jar_of(release(RELEASES[reader])), file], check=True
    )


cluster = Cluster("--sources", "a,b", "--workers", "2", memory_mb=4500, launcher=release(RELEASES[names[0]]))
history = History(cluster, seed)
for count, name in enumerate(names, 1):
    if count > 1:
        cluster.launcher = release(RELEASES[name])
        cluster.up()
    history.run(40, alters_postgres=name != "0.1.0")
    cluster.down()
    keep(names[:count], name)
for later in list(RELEASES)[list(RELEASES).index(names[-1]) + 1 :]:
    keep(names, later)
verdict(True, f"the logs are in {MODULE}/src/test/resources/logs")
