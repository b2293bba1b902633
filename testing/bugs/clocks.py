"""Processes with wrong clocks. It needs libfaketime (Debian's package of that name), or its path in FAKETIME_LIBRARY."""

import glob
import json
import os
import subprocess

import psycopg
from harness import PORT, SCRATCH, _cleanups, until

FAKED = {
    "LD_PRELOAD": os.environ.get("FAKETIME_LIBRARY") or glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0],
    "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    "FAKETIME_FORCE_MONOTONIC_FIX": "0",
}


def going_by(file):
    """The variables for a process whose clock is off by what this file says, such as `+1h`. It looks once a second."""
    return {**FAKED, "FAKETIME_TIMESTAMP_FILE": str(file), "FAKETIME_CACHE_DURATION": "1"}


class TwoMachines:
    """A cluster whose workers have one machine, and whose other nodes have another. `nodes` has the workers first."""

    def __init__(self, variables=None):
        self.dir, self.running = SCRATCH / "mine", []
        machines = "--machines 127.0.0.1=source,replica,controller,store,capture,gateway --machines 127.0.0.2=worker"
        options = f"{machines} --sources a --workers 2 --port {PORT}".split()
        subprocess.run(
            ["./freshet", "init", "--dir", self.dir, *options],
            env={**os.environ, **(variables or {})},
            check=True,
            stdout=subprocess.DEVNULL,
        )
        nodes = json.loads((self.dir / "cluster.json").read_text())["nodes"]
        self.nodes = sorted(nodes, key=lambda node: node["role"] != "worker")
        _cleanups.append(lambda: [process.kill() for process in self.running])

    def start(self, node, variables):
        name = node["name"]
        self.running.append(
            subprocess.Popen(
                ["./freshet", "node", name, "--cluster", self.dir / "cluster.json", "--dir", SCRATCH / name],
                env={**os.environ, "FRESHET_JAVA_OPTS": "-Xmx256m", **variables},
                stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,
            )
        )

    def connect(self):
        """Waits for a gateway to answer."""

        def once():
            try:
                return psycopg.connect((self.dir / "url").read_text().strip(), autocommit=True)
            except psycopg.Error:
                return None

        return until(once, 120)
