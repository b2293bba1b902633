"""A backup has the settings of the command's copy of the cluster file, and not the cluster's. A restore brings back a password that was changed.

Promise: P207: a restored cluster has "the same settings and password". P252: "Commands work from any folder that holds the cluster file, even
an old copy."
Steps: copy the cluster file to another folder, as for the service that takes backups. Change `password` in the cluster's file, and run
`freshet restart`, as docs/reference/settings.md says. Take a backup from the copy, and restore it. The control takes it from the cluster's folder.
Expected: the restored cluster takes the new password and refuses the old, or the backup is refused.
Got: the old password logs in as the superuser, and the new one doesn't. Nothing says so. So it is with every setting, such as `oidc.role_claim`.
Cause (read): Backup.write saves Admin.config(), which is the command's own file with the cluster's membership. No node is asked for its settings.
"""

import json
import shutil
import subprocess

import psycopg
from harness import PORT, SCRATCH, Cluster, Restored, verdict

cluster = Cluster("--sources", "a", "--workers", "2", "--set", "password=leaked", memory_mb=3000)
(SCRATCH / "copy").mkdir()
file = cluster.dir / "cluster.json"
shutil.copy(file, SCRATCH / "copy")
content = json.loads(file.read_text())
content["settings"]["password"] = "changed"
file.write_text(json.dumps(content))
cluster.freshet("restart")


def passwords_of(cluster):
    taken = []
    for password in "leaked", "changed":
        try:
            cluster.connect(password=password).close()
            taken.append(password)
        except psycopg.OperationalError as error:
            assert "password" in str(error), error
    return taken


assert passwords_of(cluster) == ["changed"], "the change did not take effect"
cluster.freshet("backup", "--to", str(SCRATCH / "control"))
if subprocess.run([cluster.launcher, "backup", "--dir", SCRATCH / "copy", "--to", SCRATCH / "from-copy"]).returncode:
    verdict(True, "the backup was refused")
cluster.down()


def restored_passwords(name):
    restored = Restored("--from", str(SCRATCH / name), name=f"of-{name}", port=PORT + 200, memory_mb=3000)
    taken = passwords_of(restored)
    restored.down()
    return taken


assert restored_passwords("control") == ["changed"], "the control failed"
taken = restored_passwords("from-copy")
verdict(taken == ["changed"], f"the restored cluster takes the passwords {taken}")
