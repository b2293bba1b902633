"""Installs the chart, and under traffic updates it, loses a pod with its volume, resizes it, and restores its backup. See README.md."""

import argparse
import base64
import itertools
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from random import Random

from control import ControlPlane, wait_for
from kubelet import Kubelet
from lumen import Lumen
from network import HERE, Network
from traffic import Traffic, connect

ROOT = Path(__file__).resolve().parents[2]
SMALL = {"data.memory": "3Gi", "worker.memory": "1Gi", "gateway.memory": "1Gi", "worker.count": 2, "gateway.count": 2}
LUMEN = {"sources": "{carriers,main,orders,shipments}", "data.memory": "8Gi", "worker.memory": "4Gi"}
COUNTS = {"worker": [2, 3, 4], "gateway": [2, 3], "shard": [1, 2]}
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


def refusal_of(release: str, values: dict) -> str:
    try:
        helm("install", release, values)
    except AssertionError as refusal:
        return str(refusal)
    return ""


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
        self.settings = itertools.count(1000)
        self.kubelet = Kubelet(ControlPlane(scratch / "control"), network, scratch, release)

    def update(self) -> None:
        before = {pod.address for pod in self.kubelet.ready("firm")}
        helm("upgrade", "firm", {"settings.replace_after_seconds": str(next(self.settings))})
        assert not before & {pod.address for pod in self.kubelet.ready("firm")}, "a pod was not replaced"

    def lose(self) -> None:
        for name in "firm-data-0", "firm-worker-0":
            self.replace([name], is_warned=False, keeps_volume=False)

    def replace(self, names: list[str], is_warned: bool, keeps_volume: bool) -> None:
        """These pods go at the same time, and come back."""
        pods = [pod for name in names for pod in self.kubelet.ready(name)]
        assert len(pods) == len(names), "a pod is not ready"
        for pod in pods:
            pod.grace = pod.grace if is_warned else 0
        claims = [] if keeps_volume else [f"persistentvolumeclaim/data-{name}" for name in names]
        run("kubectl", "delete", "--wait=false", *claims, *(f"pod/{name}" for name in names))
        for pod in pods:
            pod.deleted.wait()
            (new,) = wait_for(f"{pod.name} again", lambda pod=pod: self.kubelet.ready(pod.name))
            assert (new.volumes["data"] == pod.volumes["data"]) == keeps_volume, "it has the wrong volume"
        settle("firm")

    def resize(self) -> None:
        before = self.count("worker")
        for count in before + 1, before:
            self.set_count("worker", count)

    def count(self, kind: str) -> int:
        """Of the workers, gateways or shards that the cluster itself has."""
        status = run(self.kubelet.release / "freshet", "status", "--json", "--dir", self.cluster_folder())
        roles = [node["role"] for node in json.loads(status)["nodes"]]
        return roles.count("store") // 3 if kind == "shard" else roles.count(kind)

    def set_count(self, kind: str, count: int) -> None:
        helm("upgrade", "firm", {"data.shards" if kind == "shard" else f"{kind}.count": count})
        assert self.count(kind) == count, f"the cluster has {self.count(kind)} of the kind {kind}"

    def draw(self, random: Random, traffic: Traffic) -> tuple[str, Callable[[], None]]:
        """One step, and its name. At most one pod of each kind goes at a time, as the disruption budgets allow."""
        match random.choice(["update", "replace", "replace", "replace", "resize", "resize", "define"]):
            case "update":
                return "update", self.update
            case "define":
                parts = random.randint(2, 9)
                return f"a view in {parts} parts", lambda: traffic.redefine(parts)
            case "resize":
                kind, counts = random.choice(list(COUNTS.items()))
                count = random.choice(sorted(set(counts) - {self.count(kind)}))
                return f"{kind} count {count}", lambda: self.set_count(kind, count)
        kinds = random.sample(["data", "worker", "gateway"], random.randint(1, 3))
        names = [f"firm-{kind}-{random.randrange(3 if kind == 'data' else self.count(kind))}" for kind in kinds]
        is_warned, keeps_volume = random.random() < 0.3, random.random() < 0.5
        what = f"{'evict' if is_warned else 'kill'} {', '.join(names)}{'' if keeps_volume else ' and the volume'}"
        return what, lambda: self.replace(names, is_warned, keeps_volume)

    def restore(self, values: dict, rows: int) -> None:
        start_bucket(self.scratch / "bucket")
        helm("upgrade", "firm", BUCKET | {"backup.to": "s3://backups/firm", "backup.schedule": "0 0 29 2 *"})
        run("kubectl", "create", "job", "now", "--from=cronjob/firm-backup")
        run("kubectl", "wait", "--for=condition=complete", "--timeout=10m", "job/now")
        run("helm", "uninstall", "firm")
        values = values | BUCKET | {"backup.restoreFrom": "s3://backups/firm"}
        assert "is an earlier one's" in refusal_of("firm", values)
        assert "needs the key history" in refusal_of("again", values | {"existingSecret": "firm"})
        helm("install", "again", values)
        with connect(self.kubelet, "again") as connection:
            assert connection.execute("TABLE totals").fetchone()[:2] == (rows, 0)

    def cluster_folder(self) -> Path:
        """A folder with a copy of the cluster file, for commands."""
        folder = self.scratch / "commands"
        folder.mkdir(exist_ok=True)
        shutil.copy(self.kubelet.claimed("data-firm-data-1") / "cluster/cluster.json", folder)
        return folder


def steps_of(trial: Trial, traffic: Traffic, asked: argparse.Namespace) -> Iterator[tuple[str, Callable[[], None]]]:
    yield from ((step, getattr(trial, step)) for step in asked.steps if step != "restore")
    random = Random(asked.seed)
    for _ in range(0 if asked.seed is None else asked.draws):
        yield trial.draw(random, traffic)


def main(scratch: Path, asked: argparse.Namespace) -> None:
    trial = Trial(scratch, asked.release)
    values = LUMEN if asked.lumen else SMALL
    began = time.monotonic()
    helm("install", "firm", values)
    print(f"install: {time.monotonic() - began:.0f} s", flush=True)
    lumen = asked.lumen and Lumen(asked.release, trial.cluster_folder(), asked.lumen, scratch / "lumen.log")
    traffic = Traffic(trial.kubelet, "firm")
    ages = []
    for name, step in steps_of(trial, traffic, asked):
        began = time.monotonic()
        step()
        traffic.check_parts()
        ages.append(traffic.take_worst_age())
        said = f"{name}: {time.monotonic() - began:.0f} s, and the view was {ages[-1]:.2f} s old at worst"
        if lumen:
            ages.append(lumen.take_worst_age())
            said += f", and Lumen's {ages[-1]:.2f} s"
        print(f"{said}. Load average: {os.getloadavg()[0]:.0f}", flush=True)
    rows = traffic.finish()
    print(f"all {rows} rows that were acknowledged are there", flush=True)
    if lumen:
        lumen.finish()
    assert max(ages, default=0) <= asked.oldest, "a view got too old"
    if "restore" in asked.steps:
        trial.restore(values, rows)
        print("restore: a new install has them too")


if __name__ == "__main__":
    STEPS = ["update", "lose", "resize", "restore"]
    parser = argparse.ArgumentParser(prog="testing/kubernetes/run", description=__doc__)
    parser.add_argument("release", type=Path, help="an unpacked release, which stands for the image")
    parser.add_argument("steps", nargs="*", help=f"some of {STEPS}; the default is all")
    parser.add_argument("--oldest", type=float, default=float("inf"), help="fail if a view gets older, in seconds")
    parser.add_argument("--lumen", type=int, metavar="SECONDS", help="run a tenth of Lumen beside the steps")
    parser.add_argument("--seed", type=int, help="after the steps that are named, draw more from this")
    parser.add_argument("--draws", type=int, default=10, help="how many")
    parser.add_argument("--keep", action="store_true", help="keep the folder with the pods' logs and volumes")
    arguments = parser.parse_intermixed_args()
    arguments.steps = arguments.steps or (STEPS if arguments.seed is None else [])
    if unknown := set(arguments.steps) - set(STEPS):
        parser.error(f"there is no step {min(unknown)}")
    folder = Path(tempfile.mkdtemp(prefix="freshet-kubernetes-"))
    try:
        main(folder, arguments)
    except BaseException:
        for log in sorted(folder.glob("pods/*/*.log"), key=os.path.getmtime)[-8:]:
            print(f"--- {log}", *log.read_text().splitlines()[-6:], sep="\n", file=sys.stderr)
        raise
    finally:
        print("kept", folder) if arguments.keep else shutil.rmtree(folder, ignore_errors=True)
