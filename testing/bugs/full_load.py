"""Lumen at full size, for the scripts in timed/. It needs 32 cores and 64 GB that run nothing else."""

import json
import subprocess


def play(scenario, *options, check_every=20):
    """The benchmark's figures. A wrong answer fails it, and then the script has not reached its question."""
    words = ["./freshet", "bench", "--json", "--check-every", str(check_every), "--scenario", scenario, *options]
    return json.loads(subprocess.run(words, check=True, stdout=subprocess.PIPE, text=True).stdout.splitlines()[-1])
