"""A backup whose path leads through a file fails with the name of a Java exception, which says the opposite of the cause.

Promise: P87, a command exits non-zero with one clear line.
Expected: a line that says that the folder can't be made. Got: "freshet: FileAlreadyExistsException: D/url" (Backup.take, ClusterFolder.create).
Seen once, in testing/checker/probes/commands.py, whose other bad commands each gave a clear line.
"""

from harness import Cluster, verdict

cluster = Cluster("--sources", "a", "--workers", "2")
said = cluster.freshet("backup", "--to", str(cluster.dir / "url" / "inside"), check=False).stderr.strip()
verdict(bool(said) and "Exception" not in said, said)
