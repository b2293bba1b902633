"""What `freshet init` and `freshet certificate` report as made outlives a loss of power.

Promise: docs/start/install.md asks only for "a disk that honours fsync". `init` says to copy the cluster file to each machine, and the
password is in `url`. `certificate` says that ca.key is needed to add a machine.
Steps: on a disk that can lose power (power.py; ext4 with its default options), run `init` and `certificate`. Some other program syncs
a file, or the journal commits by itself, as it does every 5 s. Cut the power.
Expected: every file is as the command left it.
Got: the machine's ca.crt is an empty file. With POWER_FS=xfs, url, ca.key, tls.key and tls.crt are. Neither command will make them again.
"""

import os
import subprocess

from harness import PORT, verdict
from power import Disk

disk = Disk(os.environ.get("POWER_FS", "ext4-default"), megabytes=400)
commands = [
    ["init", "--machines", "127.0.0.[1-3]", "--port", str(PORT), "--dir", disk.path / "cluster"],
    ["certificate", "127.0.0.1", "--out", disk.path / "tls"],
]
for words in commands:
    subprocess.run(["./freshet", *words], check=True, stdout=subprocess.DEVNULL)
made = {file: file.read_bytes() for file in disk.path.rglob("*") if file.is_file()}
with open(disk.path / "another-program", "wb") as file:
    os.fsync(file.fileno())
disk.cut()
lost = sorted(
    str(file.relative_to(disk.path)) for file, bytes in made.items() if not file.exists() or file.read_bytes() != bytes
)
again = [
    subprocess.run(["./freshet", *words], capture_output=True, text=True).stderr.strip() for words in commands if lost
]
verdict(not lost, f"files that are empty or missing after the cut: {lost}; running the commands again: {again}")
