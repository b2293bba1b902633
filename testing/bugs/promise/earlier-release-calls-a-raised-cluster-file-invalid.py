"""The commands and agents of 0.4.0 call the file of a version 6 cluster on machines invalid, and name no version.

Promise: P126. docs/operations/upgrading.md: after the raise, "The old release's nodes and commands then stop with one line that says so".
Steps: make a cluster file with `init`, and run 0.4.0's `status` on it. An upgraded cluster's file gets the same field at its first `apply`.
Expected: a line that names version 6.
Got: 'is not a valid cluster file: line 131: there is no field "applied_machines"', which invites an edit of the file.
Cause: ClusterConfig has a new field, and 0.4.0 refuses unknown fields before it looks at the version. It is new since 0.4.0.
Control: BUG_CONTROL=1 leaves that field out.
"""

import json
import os
import subprocess

from harness import PORT, SCRATCH, release, verdict

folder = SCRATCH / "mine"
subprocess.run(["./freshet", "init", "--machines", "127.0.0.1", "--port", str(PORT), "--dir", folder], check=True)
if os.environ.get("BUG_CONTROL"):
    file = json.loads((folder / "cluster.json").read_text())
    file.pop("applied_machines", None)
    (folder / "cluster.json").write_text(json.dumps(file))
old = subprocess.run([release("c3e0c946"), "status", "--dir", folder], capture_output=True, text=True)
verdict(old.returncode == 1 and "version 6" in old.stderr, f"0.4.0 said {old.stderr!r}")
