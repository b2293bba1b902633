"""Installs the chart, and under traffic updates it, loses a pod with its volume, resizes it, and restores its backup. See README.md."""

import argparse
import base64
import os
import re
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from control import ControlPlane, wait_for
from kubelet import Kubelet
from network import HERE, Network
from traffic import Traffic, connect

ROOT = Path(__file__).resolve().parents[2]
SMALL = {"data.memory": "3Gi", "worker.memory": "1Gi", "gateway.memory": "1Gi", "worker.count": 2, "gateway.count": 2}
LUMEN = {"sources": "{carriers,main,orders,shipments}", "data.memory": "8Gi", "worker.memory": "4Gi"}
BUCKET = {"backup.keySecret": "backup", "backup.environmentSecret": "bucket"}


def run(*words: object) -> str:
    done = subprocess.run(list(map(str, words)), capture_output=True, text=True)
    assert done.returncode == 0, f"{words[:3]} failed: {done.stdout}{done.stderr}"
    return done.stdout


def helm(verb: str, release: str, values: dict) -> None:
    reuse = ["--reuse-values"] if verb == "upgrade" else []
    settings = [
        f"--set{'-string' if isinstance(value, str) and name != 'sources' else ''}={name}={value}"
        for name, value in values.items()
    ]
    run("helm", verb, release, ROOT / "deploy/chart", "--timeout=15m", *reuse, *settings)
    settle(release)


def settle(release: str) -> None:
    for name in "data", "worker", "gateway":
        run("kubectl", "rollout", "status", "--timeout=15m", f"statefulset/{release}-{name}")


def start_bucket(folder: Path) -> None:
    folder.mkdir()
    options = [
        f"-dir={folder}",
        f"-ip={HERE}",
        "-master.telemetry=false",
        "-volume.max=16",
        "-s3",
        "-s3.port.iceberg=0",
    ]
    keys = {"AWS_ACCESS_KEY_ID": "trial", "AWS_SECRET_ACCESS_KEY": "trial-secret"}
    with open(folder / "log", "w") as log:
        subprocess.Popen(["weed", "server", *options], stdout=log, stderr=log, cwd=folder, env=os.environ | keys)
    make = ["curl", "--silent", "--fail", "--request", "POST", f"http://{HERE}:8888/buckets/backups/"]
    wait_for("the bucket", lambda: subprocess.run(make, capture_output=True).returncode == 0)
    reach = {"AWS_ENDPOINT_URL": f"http://{HERE}:8333", "AWS_REGION": "us-east-1", "AWS_EC2_METADATA_DISABLED": "true"}
    for name, data in ("bucket", keys | reach), ("backup", {"key": base64.b64encode(os.urandom(32)).decode()}):
        run(
            "kubectl",
            "create",
            "secret",
            "generic",
            name,
            *(f"--from-literal={key}={text}" for key, text in data.items()),
        )


class Trial:
    def __init__(self, scratch: Path, release: Path):
        network = Network(scratch)
        self.scratch = scratch
        self.kubelet = Kubelet(ControlPlane(scratch / "control"), network, scratch, release)

    def update(self) -> None:
        before = {pod.address for pod in self.kubelet.ready("firm")}
        helm("upgrade", "firm", {"settings.replace_after_seconds": "1000"})
        assert not before & {pod.address for pod in self.kubelet.ready("firm")}, "a pod was not replaced"

    def lose(self) -> None:
        """A pod dies with no warning, and comes back on an empty volume."""
        for name in "firm-data-0", "firm-worker-0":
            (pod,) = self.kubelet.ready(name)
            pod.grace = 0
            run("kubectl", "delete", "--wait=false", f"persistentvolumeclaim/data-{name}", f"pod/{name}")
            pod.deleted.wait()
            (new,) = wait_for(f"{name} again", lambda name=name: self.kubelet.ready(name))
            assert new.volumes["data"] != pod.volumes["data"], "it has its old volume"
            settle("firm")

    def resize(self) -> None:
        before = len(self.kubelet.ready("firm-worker"))
        for count in before + 1, before:
            helm("upgrade", "firm", {"worker.count": count})
            status = run(self.kubelet.release / "freshet", "status", "--dir", self.cluster_folder())
            assert sum(line.lstrip().startswith("worker-") for line in status.splitlines()) == count, status

    def restore(self, values: dict, rows: int) -> None:
        start_bucket(self.scratch / "bucket")
        helm("upgrade", "firm", BUCKET | {"backup.to": "s3://backups/firm", "backup.schedule": "0 0 29 2 *"})
        run("kubectl", "create", "job", "now", "--from=cronjob/firm-backup")
        run("kubectl", "wait", "--for=condition=complete", "--timeout=10m", "job/now")
        run("helm", "uninstall", "firm")
        helm("install", "again", values | BUCKET | {"backup.restoreFrom": "s3://backups/firm"})
        with connect(self.kubelet, "again") as connection:
            assert connection.execute("TABLE totals").fetchone()[:2] == (rows, 0)

    def cluster_folder(self) -> Path:
        """A folder with a copy of the cluster file, for commands."""
        folder = self.scratch / "commands"
        folder.mkdir(exist_ok=True)
        shutil.copy(self.kubelet.claimed("data-firm-data-1") / "cluster/cluster.json", folder)
        return folder

    def start_lumen(self, seconds: int) -> subprocess.Popen:
        words = ["bench", f"--on={self.cluster_folder()}", "--scale=0.1", f"--seconds={seconds}", "--check-every=20"]
        log = self.scratch / "lumen.log"
        with open(log, "w") as out:
            lumen = subprocess.Popen([self.kubelet.release / "freshet", *words], stdout=out, stderr=out)
        wait_for(
            "Lumen's traffic", lambda: re.search("Subscribing.*: done", log.read_text()) or lumen.poll() is not None
        )
        return lumen


def main(scratch: Path, asked: argparse.Namespace) -> None:
    trial = Trial(scratch, asked.release)
    values = LUMEN if asked.lumen else SMALL
    began = time.monotonic()
    helm("install", "firm", values)
    print(f"install: {time.monotonic() - began:.0f} s", flush=True)
    lumen = asked.lumen and trial.start_lumen(asked.lumen)
    traffic = Traffic(trial.kubelet, "firm")
    for step in asked.steps:
        if step != "restore":
            began = time.monotonic()
            getattr(trial, step)()
            age = traffic.take_worst_age()
            print(f"{step}: {time.monotonic() - began:.0f} s, and the view was {age:.2f} s old at worst", flush=True)
            assert age <= asked.oldest, "that is too old"
    rows = traffic.finish()
    print(f"all {rows} rows that were acknowledged are there", flush=True)
    if lumen:
        assert lumen.poll() is None, "Lumen has ended before the steps: " + (scratch / "lumen.log").read_text()
        lumen.wait()
        print((scratch / "lumen.log").read_text())
        assert lumen.returncode == 0
    if "restore" in asked.steps:
        trial.restore(values, rows)
        print("restore: a new install has them too")


if __name__ == "__main__":
    STEPS = ["update", "lose", "resize", "restore"]
    parser = argparse.ArgumentParser(prog="testing/kubernetes/run", description=__doc__)
    parser.add_argument("release", type=Path, help="an unpacked release, which stands for the image")
    parser.add_argument("steps", nargs="*", help=f"some of {STEPS}; the default is all")
    parser.add_argument("--oldest", type=float, default=float("inf"), help="fail if the view gets older, in seconds")
    parser.add_argument("--lumen", type=int, metavar="SECONDS", help="run a tenth of Lumen beside the steps")
    parser.add_argument("--keep", action="store_true", help="keep the folder with the pods' logs and volumes")
    arguments = parser.parse_intermixed_args()
    arguments.steps = arguments.steps or STEPS
    folder = Path(tempfile.mkdtemp(prefix="freshet-kubernetes-"))
    try:
        main(folder, arguments)
    except BaseException:
        for log in sorted(folder.glob("pods/*/*.log"), key=os.path.getmtime)[-8:]:
            print(f"--- {log}", *log.read_text().splitlines()[-6:], sep="\n", file=sys.stderr)
        raise
    finally:
        print("kept", folder) if arguments.keep else shutil.rmtree(folder, ignore_errors=True)
